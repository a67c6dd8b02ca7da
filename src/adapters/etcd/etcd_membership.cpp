#include "adapters/etcd/etcd_membership.h"

namespace tracksplit {
namespace {

using nlohmann::json;

std::vector<MemberEntry> decode_members(const json& response) {
  std::vector<MemberEntry> members;
  for (const json& member : response.at("members")) {
    const std::string client_url = member.value("/clientURLs/0"_json_pointer, "");
    members.push_back({.id = member.at("ID"),
                       .name = member.value("name", ""),
                       .client_address = client_url.substr(client_url.rfind('/') + 1),
                       .peer_url = member.at("peerURLs").at(0),
                       .is_learner = member.value("isLearner", false)});
  }
  return members;
}

}  // namespace

std::vector<MemberEntry> EtcdMembership::list_members() {
  return decode_members(send_request("list", json::object()));
}

void EtcdMembership::remove_member(const std::string& id) { send_request("remove", {{"ID", id}}); }

std::vector<MemberEntry> EtcdMembership::add_learner(const std::string& peer_url) {
  const json response = send_request("add", {{"peerURLs", json::array({peer_url})}, {"isLearner", true}});
  const std::string added_id = response.at("member").at("ID");
  std::vector<MemberEntry> members = decode_members(response);
  std::ranges::partition(members, [&](const MemberEntry& member) { return member.id == added_id; });
  return members;
}

void EtcdMembership::promote_learner(const std::string& id) {
  // A promotion whose response was lost may have taken effect.
  const auto is_promoted = [&](const MemberEntry& member) { return member.id == id && !member.is_learner; };
  if (std::ranges::none_of(list_members(), is_promoted)) send_request("promote", {{"ID", id}});
}

json EtcdMembership::send_request(const std::string& action, const json& request) {
  return client_.send_request("/v3/cluster/member/" + action, request, request_timeout_);
}

}  // namespace tracksplit
