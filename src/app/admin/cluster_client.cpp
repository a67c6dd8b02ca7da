#include "app/admin/cluster_client.h"

#include <fmt/format.h>

#include "adapters/directory/control_link.h"
#include "adapters/links/status_query.h"
#include "app/admin/channel_diagnosis.h"
#include "app/admin/cue_request.h"
#include "app/admin/event_json.h"
#include "base/core/timing.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr Duration status_timeout = default_timing.get_operation_timeout();
constexpr Duration standby_timeout = default_timing.get_retry_delay();
constexpr Duration request_timeout = 2 * control_timing.close_timeout;

bool is_leader(const json& status) { return status.is_object() && status.value("is_leader", false); }

/// A query to a node that the coordinator knows to have failed would only wait for its timeout.
bool is_running(const json& node) { return node.at("state") == "up" || node.at("state") == "draining"; }

/// Any ingest may have an encoder that fails. Each query costs a handshake, so a large cluster asks only the
/// publisher's ingest while the channel in `status` is healthy.
std::vector<std::string> list_inspected_ingests(const json& status) {
  constexpr size_t max_small_count = 8;
  json healthy_ingest;
  for (const json& channel : status.at("channels")) {
    if (channel.value("condition", "") == "healthy") healthy_ingest = channel.value("ingest", json());
  }
  std::vector<std::string> addresses;
  std::vector<std::string> own_addresses;
  for (const json& node : status.at("nodes")) {
    if (node.at("role") != "ingest" || !is_running(node)) continue;
    addresses.push_back(node.at("peer_address"));
    if (node.at("name") == healthy_ingest) own_addresses.push_back(addresses.back());
  }
  return addresses.size() <= max_small_count || own_addresses.empty() ? addresses : own_addresses;
}

json describe_coordinator(const std::string& address, const json& name, const json& status) {
  if (!status.is_object()) return {{"address", address}, {"name", name}, {"state", "unreachable"}};
  const char* state = is_leader(status)                 ? "active"
                      : status.value("is_ready", false) ? "standby"
                                                        : "not_ready";
  return {{"address", address},
          {"name", name},
          {"state", state},
          {"admin_address", status.value("admin_address", "")}};
}

Duration get_timeout(const AdminRequest& request) {
  return request_timeout + (request.action == AdminAction::set_parameters ? parameter_change_timeout : 0us);
}

Duration get_timeout(const EventQuery& /*query*/) { return status_timeout; }

Duration get_timeout(const ResourceRequest& request) {
  const bool is_read = request.method == ResourceMethod::get || request.method == ResourceMethod::list;
  return request_timeout + (is_read ? 0us : parameter_change_timeout);
}

AdminResult decode_result(const Frame* frame, bool is_document) {
  if (frame != nullptr && frame->type == EventPage::type)
    return {.body = describe_event_page(decode<EventPage>(frame->body))};
  if (frame == nullptr || frame->type != AdminReply::type) {
    return make_admin_error(AdminOutcome::unavailable,
                            "the coordinator did not answer; the request may have taken effect");
  }
  const auto reply = decode<AdminReply>(frame->body);
  if (reply.outcome != AdminOutcome::ok) return make_admin_error(reply.outcome, reply.message);
  return {.body = is_document ? json::parse(reply.message) : json{{"message", reply.message}}};
}

}  // namespace

/// The connections of one step. Its timer ends it, at the timeout or as soon as it is complete.
class ClusterClient::Operation {
 public:
  std::unique_ptr<Timer> timer;
  std::vector<std::unique_ptr<StatusQuery>> queries;
  Answers answers;
  size_t answer_count = 0;
};

AdminResult make_admin_error(AdminOutcome outcome, const std::string& message) {
  return {outcome, {{"error", message}}};
}

ClusterClient::ClusterClient(Runtime& runtime, std::vector<std::string> coordinator_addresses)
    : runtime_(runtime), coordinator_addresses_(std::move(coordinator_addresses)) {}

ClusterClient::~ClusterClient() = default;

void ClusterClient::fetch_coordinator_names() {
  for (const std::string& address : coordinator_addresses_) fetch_coordinator_name(address);
}

void ClusterClient::fetch_coordinator_name(const std::string& address) {
  query_statuses({address}, "", [this, address](const Answers& answers) {
    if (!store_coordinator_name(address, answers.statuses.front()))
      start_operation(default_timing.get_retry_delay(),
                      [this, address](Operation&) { fetch_coordinator_name(address); });
  });
}

bool ClusterClient::store_coordinator_name(const std::string& address, const json& status) {
  if (status.is_object()) coordinator_names_[address] = status.value("name", "");
  return status.is_object();
}

void ClusterClient::get_cluster(const Handler& on_result) {
  query_leader("!", on_result, [on_result](json status) {
    json cluster;
    for (const char* key : {"cluster_id", "coordinators", "pools", "nodes", "counters", "gauges", "events",
                            "recent_moves", "delays", "channels_by_condition", "channels_by_problem"}) {
      cluster[key] = std::move(status[key]);
    }
    cluster["fallback_channels"] = cluster["channels_by_problem"]["fallback"];
    cluster["lagging_channels"] = cluster["channels_by_problem"]["lagging"];
    on_result({.body = std::move(cluster)});
  });
}

void ClusterClient::list_nodes(const Handler& on_result) {
  query_leader("", on_result, [on_result](json status) {
    on_result({.body = {{"nodes", std::move(status["nodes"])}}});
  });
}

void ClusterClient::list_channels(const std::string& names, const Handler& on_result) {
  query_leader(names, on_result, [on_result](json status) {
    json body{{"channels", json::array()}};
    for (const char* key : {"channels", "stopped_channels", "revoked_ids", "created_channels"}) {
      if (status.contains(key)) body[key] = std::move(status[key]);
    }
    on_result({.body = std::move(body)});
  });
}

void ClusterClient::list_events(const EventQuery& query, const Handler& on_result) {
  send_request(query, on_result);
}

void ClusterClient::inspect_channel(const std::string& name, const Handler& on_result) {
  query_leader(name, on_result, [this, name, on_result](json status) {
    const std::vector<std::string> addresses = list_inspected_ingests(status);
    query_statuses(addresses, name, [=, this, status = std::move(status)](const Answers& answers) {
      inspect_replicas(name, status, list_encoder_problems(answers.statuses), on_result);
    });
  });
}

void ClusterClient::inspect_replicas(const std::string& name, json status, std::vector<std::string> findings,
                                     const Handler& on_result) {
  json& channels = status["channels"];
  const auto current = std::ranges::find_if(
      channels, [&](const json& item) { return item.at("name") == name && item.at("is_current") == true; });
  if (current == channels.end()) {
    findings.insert(findings.begin(), fmt::format("no channel is named {:?}", name));
    return on_result(make_admin_error(AdminOutcome::not_found, fmt::format("{}", fmt::join(findings, "; "))));
  }
  json channel = std::move(*current);
  channel["delays"] = std::move(status["delays"]);
  std::vector<std::string> names;
  std::vector<std::string> addresses;
  for (json& node : status["nodes"]) {
    const auto is_listed = [&](const json& list) {
      return std::count(list.begin(), list.end(), node["name"]) != 0;
    };
    if (!is_listed(channel["replicas"]) && !is_listed(channel["retiring"])) continue;
    if (is_running(node)) {
      names.push_back(node["name"]);
      addresses.push_back(node["peer_address"]);
    } else {
      channel["members"].push_back({{"name", node["name"]}, {"state", node["state"]}});
    }
  }
  query_statuses(addresses, name, [=, pools = status["pools"]](const Answers& answers) mutable {
    for (size_t index = 0; index < names.size(); ++index)
      add_replica_status(channel, names[index], answers.statuses[index]);
    channel["diagnosis"] = diagnose_channel(channel, pools, findings);
    on_result({.body = std::move(channel)});
  });
}

void ClusterClient::drain_node(const std::string& name, bool is_forced, const Handler& on_result) {
  send_request(AdminRequest{.action = AdminAction::drain_node, .name = name, .is_forced = is_forced},
               on_result);
}

void ClusterClient::execute_request(const AdminRequest& request, const Handler& on_result) {
  send_request(request, on_result);
}

void ClusterClient::submit_cue(const SubmitCue& request, const Handler& on_result) {
  const auto locate_publisher = [this, name = request.channel](const CueSubmission::ReplyHandler& on_reply) {
    send_request(AdminRequest{AdminAction::locate_publisher, name}, [on_reply](const AdminResult& result) {
      on_reply(
          {result.outcome, result.body.value(result.outcome == AdminOutcome::ok ? "message" : "error", "")});
    });
  };
  const auto submission = cue_submissions_.emplace(cue_submissions_.end());
  *submission = std::make_unique<CueSubmission>(
      runtime_, request, locate_publisher, [=, this](const AdminReply& reply) {
        cue_submissions_.erase(submission);
        on_result(reply.outcome == AdminOutcome::ok
                      ? AdminResult{.body = describe_confirmed_cue(request, reply.message)}
                      : make_admin_error(reply.outcome, reply.message));
      });
}

void ClusterClient::access_resource(const ResourceRequest& request, const Handler& on_result) {
  send_request(request, on_result);
}

void ClusterClient::list_resources(ResourceKind kind, const ListQuery& query, const Handler& on_result) {
  ResourceRequest request{.kind = kind, .method = ResourceMethod::list, .query = query};
  if (query.max_count != 0) return send_request(request, on_result);
  request.query.max_count = max_list_page_size;
  join_pages(std::move(request), std::make_shared<json>(json::array()), on_result);
}

void ClusterClient::join_pages(ResourceRequest request, const std::shared_ptr<json>& items,
                               const Handler& on_result) {
  static constexpr std::array list_keys{"shows", "channels", "pipelines", "recordings", "nodes"};
  send_request(request, [=, this](AdminResult page) mutable {
    if (page.outcome != AdminOutcome::ok) return on_result(std::move(page));
    json& page_items = page.body[list_keys.at(to_integer(request.kind))];
    std::ranges::move(page_items, std::back_inserter(*items));
    request.query.cursor = page.body["next_cursor"];
    if (page.body["has_more"] == true) return join_pages(request, items, on_result);
    page_items = std::move(*items);
    on_result(std::move(page));
  });
}

template <class Request>
void ClusterClient::send_request(const Request& request, const Handler& on_result) {
  if (const auto address = connections_.find_active_address())
    return send_request_to(*address, request, on_result);
  // An empty list of names is the cheapest selector.
  query_leader(",", on_result, [this, request, on_result](const json& status) {
    send_request_to(status.value("leader_address", ""), request, on_result);
  });
}

std::list<ClusterClient::Operation>::iterator ClusterClient::start_operation(
    Duration timeout, std::function<void(Operation&)> on_finish) {
  const auto operation = operations_.emplace(operations_.end());
  operation->timer = runtime_.create_timer([this, operation, on_finish = std::move(on_finish)] {
    std::list<Operation> finished;
    finished.splice(finished.end(), operations_, operation);
    on_finish(finished.front());
  });
  operation->timer->start_at(runtime_.now() + timeout);
  return operation;
}

void ClusterClient::query_statuses(const std::vector<std::string>& addresses, const std::string& channel,
                                   std::function<void(Answers)> on_done) {
  const auto operation = start_operation(
      addresses.empty() ? 0us : status_timeout,
      [on_done = std::move(on_done)](Operation& finished) { on_done(std::move(finished.answers)); });
  operation->answers.statuses.resize(addresses.size());
  operation->answers.errors.resize(addresses.size(), "no answer in time");
  for (size_t index = 0; index < addresses.size(); ++index) {
    const auto on_answer = [this, operation, index](const StatusResult& result) {
      json& status = operation->answers.statuses[index];
      if (result.json) status = json::parse(*result.json, nullptr, false);
      operation->answers.errors[index] = result.error;
      if (++operation->answer_count == operation->queries.size()) {
        operation->timer->start_at(runtime_.now());
      } else if (is_leader(status)) {
        operation->timer->start_at(runtime_.now() + standby_timeout);
      }
    };
    operation->queries.push_back(
        query_status(runtime_, addresses[index], {channel}, status_timeout, on_answer));
  }
}

void ClusterClient::query_leader(const std::string& channel, const Handler& on_result,
                                 LeaderHandler on_leader) {
  const auto on_answers = [this, channel, on_result, on_leader = std::move(on_leader)](Answers answers) {
    json coordinators = json::array();
    std::vector<std::string> states;
    std::vector<std::string> leader_addresses;
    for (size_t index = 0; index < answers.statuses.size(); ++index) {
      const json& status = answers.statuses[index];
      const std::string& address = coordinator_addresses_[index];
      store_coordinator_name(address, status);
      coordinators.push_back(describe_coordinator(address, coordinator_names_[address], status));
      const std::string state = coordinators.back()["state"];
      states.push_back(fmt::format("{} is {}", address, state));
      if (state == "unreachable") states.back() += " (" + answers.errors[index] + ")";
      if (state == "standby") leader_addresses = {status.value("leader_address", "")};
    }
    const auto finish = [=](Answers candidates) {
      const auto leader = std::ranges::find_if(candidates.statuses, is_leader);
      if (leader == candidates.statuses.end()) {
        return on_result(
            make_admin_error(AdminOutcome::unavailable,
                             fmt::format("found no active coordinator: {}", fmt::join(states, ", "))));
      }
      (*leader)["coordinators"] = coordinators;
      on_leader(std::move(*leader));
    };
    // The active coordinator may be missing from the list.
    std::ranges::any_of(answers.statuses, is_leader) ? finish(std::move(answers))
                                                     : query_statuses(leader_addresses, channel, finish);
  };
  query_statuses(coordinator_addresses_, channel, on_answers);
}

template <class Request>
void ClusterClient::send_request_to(const std::string& address, const Request& request,
                                    const Handler& on_result) {
  const auto handle_reply = [on_result](const Frame* frame) {
    AdminResult result;
    try {
      result = decode_result(frame, std::is_same_v<Request, ResourceRequest>);
    } catch (const std::exception& error) {
      result = make_admin_error(AdminOutcome::unavailable, fmt::format("invalid reply: {}", error.what()));
    }
    const bool is_active = result.outcome != AdminOutcome::unavailable;
    on_result(std::move(result));
    return is_active;
  };
  connections_.send_call(address,
                         {[request](Link& link) { link.send(request); }, get_timeout(request), handle_reply});
}

}  // namespace tracksplit
