#pragma once

#include "adapters/etcd/etcd_client.h"

namespace tracksplit {

struct MemberEntry {
  std::string id;
  /// These two are empty until the member has started.
  std::string name;
  std::string client_address;
  std::string peer_url;
  bool is_learner = false;
};

/// etcd's cluster API, through one voter. Each function throws EtcdError if its request fails.
class EtcdMembership {
 public:
  EtcdMembership(const EtcdEndpoint& endpoint, Duration request_timeout)
      : client_(endpoint), request_timeout_(request_timeout) {}

  std::vector<MemberEntry> list_members();
  /// Returns once the removal has committed.
  void remove_member(const std::string& id);
  /// Returns the members, with the new one first.
  std::vector<MemberEntry> add_learner(const std::string& peer_url);
  /// Fails until the learner has caught up. Succeeds if it is a voter already.
  void promote_learner(const std::string& id);

 private:
  nlohmann::json send_request(const std::string& action, const nlohmann::json& request);

  EtcdClient client_;
  Duration request_timeout_;
};

}  // namespace tracksplit
