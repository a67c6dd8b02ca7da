#pragma once

#include <list>
#include <map>
#include <nlohmann/json.hpp>

#include "adapters/links/cue_submission.h"
#include "app/admin/coordinator_connections.h"
#include "protocol/peer/control_messages.h"
#include "protocol/peer/resource_messages.h"
#include "protocol/stored/cluster_event.h"

namespace tracksplit {

struct AdminResult {
  AdminOutcome outcome = AdminOutcome::ok;
  /// Unless the outcome is ok, an object with the text `error`.
  nlohmann::json body;
  /// An MP4 file instead of `body`.
  Bytes file;
};

AdminResult make_admin_error(AdminOutcome outcome, const std::string& message);

/// The operator's operations, shared by the command line and the HTTP API. It talks to the peer ports of the
/// coordinators and mergers. Each handler runs once, never inside the call.
class ClusterClient {
 public:
  using Handler = std::function<void(AdminResult)>;

  ClusterClient(Runtime& runtime, std::vector<std::string> coordinator_addresses);
  ~ClusterClient();

  /// Asks in the background until every coordinator has told its name, so that it can be named after a
  /// failure.
  void fetch_coordinator_names();
  /// Coordinators, pools, nodes, gauges and recent events, and the condition of every channel.
  void get_cluster(const Handler& on_result);
  /// `nodes`: every node in the directory.
  void list_nodes(const Handler& on_result);
  /// Unless `is_forced`, refuses the last ingest, the last edge and either of the last two mergers.
  void drain_node(const std::string& name, bool is_forced, const Handler& on_result);
  /// `channels`: every incarnation of `names`, which have commas between them; "*" selects all.
  void list_channels(const std::string& names, const Handler& on_result);
  void list_events(const EventQuery& query, const Handler& on_result);
  /// The current incarnation with its replicas' states, its tracks and recent moves, and `diagnosis`.
  void inspect_channel(const std::string& name, const Handler& on_result);
  /// `message`, once the effect is committed.
  void execute_request(const AdminRequest& request, const Handler& on_result);
  /// `id` and `at_us`, once the cue is durable.
  void submit_cue(const SubmitCue& request, const Handler& on_result);
  /// The document, once the effect is committed.
  void access_resource(const ResourceRequest& request, const Handler& on_result);
  /// With a `max_count` of zero, it joins all pages.
  void list_resources(ResourceKind kind, const ListQuery& query, const Handler& on_result);

 private:
  class Operation;
  /// In the order of the addresses. A node that does not answer has a null status and an error.
  struct Answers {
    std::vector<nlohmann::json> statuses;
    std::vector<std::string> errors;
  };
  using LeaderHandler = std::function<void(nlohmann::json leader_status)>;

  /// Stops waiting for the other nodes shortly after the active coordinator has answered.
  void query_statuses(const std::vector<std::string>& addresses, const std::string& channel,
                      std::function<void(Answers)> on_done);
  void fetch_coordinator_name(const std::string& address);
  /// Returns false if the coordinator did not answer.
  bool store_coordinator_name(const std::string& address, const nlohmann::json& status);
  /// Passes the status of the active coordinator, with `coordinators` added, or fails `on_result`.
  void query_leader(const std::string& channel, const Handler& on_result, LeaderHandler on_leader);
  /// `status` is the active coordinator's; `findings` are those of the ingests.
  void inspect_replicas(const std::string& name, nlohmann::json status, std::vector<std::string> findings,
                        const Handler& on_result);
  /// Appends the pages from the cursor of `request` on to `items`.
  void join_pages(ResourceRequest request, const std::shared_ptr<nlohmann::json>& items,
                  const Handler& on_result);
  /// Sends `request` to the active coordinator.
  template <class Request>
  void send_request(const Request& request, const Handler& on_result);
  template <class Request>
  void send_request_to(const std::string& address, const Request& request, const Handler& on_result);
  std::list<Operation>::iterator start_operation(Duration timeout, std::function<void(Operation&)> on_finish);

  Runtime& runtime_;
  std::vector<std::string> coordinator_addresses_;
  /// By address, as last reported.
  std::map<std::string, nlohmann::json> coordinator_names_;
  std::list<Operation> operations_;
  CoordinatorConnections connections_{runtime_};
  std::list<std::unique_ptr<CueSubmission>> cue_submissions_;
};

}  // namespace tracksplit
