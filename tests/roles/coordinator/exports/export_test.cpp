#include "protocol/peer/export_messages.h"
#include "roles/coordinator/shows/show_fixture.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

constexpr const char* pushed_show = R"({"outputs": {"site": {"url": "rtmps://live.example.com/app/key"}}})";

/// An edge whose exports do nothing but report `state` and `summary`.
struct ExportingEdge {
  TestNode* node = nullptr;
  std::vector<ExportLease> leases;
  std::optional<FindRecordingReply> reply;
  std::optional<PeriodicTimer> report_timer;
  ExportStatus status{.state = ExportState::running};
};

class ExportTest : public ShowTest {
 protected:
  void SetUp() override {
    policy_.exports = {.stores = {"archive"}, .push_hosts = {"live.example.com"}};
    ShowTest::SetUp();
    for (ExportingEdge& edge : edges_) start_edge(edge, "127.0.0.1:1");
    wait_for_nodes();
    simulation_.run_for(2s);
  }

  void start_edge(ExportingEdge& edge, const std::string& client_address) {
    edge.node = &add_node({.role = Role::edge, .client_address = client_address, .max_export_count = 2});
    edge.node->directory->set_export_handler([&edge](const Frame& frame) {
      if (frame.type == AssignExports::type) edge.leases = decode<AssignExports>(frame.body).leases;
      if (frame.type == FindRecordingReply::type) edge.reply = decode<FindRecordingReply>(frame.body);
    });
    edge.report_timer.emplace(edge.node->host, export_report_interval, [&edge] {
      ReportExports report;
      for (const ExportLease& lease : edge.leases) {
        ExportStatus& status = report.statuses.emplace_back(edge.status);
        status.key = lease.key;
        status.epoch = lease.epoch;
      }
      edge.node->directory->send_export_message(report);
    });
  }

  ChannelId start_show(const std::string& name, const std::string& body) {
    EXPECT_EQ(put_show(name, body).outcome, AdminOutcome::ok);
    const ChannelId id = start_broadcast(make_media_request(name));
    simulation_.run_for(1s);
    return id;
  }
  ExportingEdge& get_holder() { return edges_[0].leases.empty() ? edges_[1] : edges_[0]; }
  ExportingEdge& get_other(const ExportingEdge& edge) { return edges_[&edge == edges_.data() ? 1 : 0]; }
  AdminResult access_recording(ResourceMethod method, ChannelId id) {
    return send_request({ResourceKind::recording, method, "shop." + std::to_string(to_integer(id))});
  }
  std::optional<RecordingAccess> find_access() {
    edges_[0].node->directory->send_export_message(FindRecording{1, "shop"});
    simulation_.run_for(50ms);
    return std::exchange(edges_[0].reply, std::nullopt).value().access;
  }
  int count_events(const std::string& type) {
    std::optional<AdminResult> result;
    client_->list_events({.max_count = 1000}, [&](AdminResult page) { result = std::move(page); });
    EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 10s));
    const json& events = result.value().body["events"];
    return static_cast<int>(std::count_if(events.begin(), events.end(),
                                          [&](const json& event) { return event["type"] == type; }));
  }
  void restart_leader() {
    TestCoordinator& leader = get_leader();
    replace_leader();
    start_coordinator(leader);
  }
  void finish_exports() {
    for (ExportingEdge& edge : edges_)
      edge.status = {.state = ExportState::finished, .recording = {.duration = 9s}};
    simulation_.run_for(2s);
  }

  std::array<ExportingEdge, 2> edges_;
};

TEST_F(ExportTest, RefusesDestinationsThatTheConfigurationLacks) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"recording": {"destination": "../archive"}})", "must name a configured store: archive"},
      {R"({"recording": {"bucket": "x"}})", "unknown key"},
      {R"({"recording": true})", "expected an object"},
      {R"({"dvr_window_s": 60})", R"(needs "recording")"},
      {R"({"recording": {}, "dvr_window_s": -1})", "expected an integer"},
      {R"({"recording": {}, "pipeline": "synthetic"})", "is synthetic"},
      {R"({"outputs": {"a": {"url": "rtmp://other.example.com/app/key"}}})", "allowed_hosts"},
      {R"({"outputs": {"a": {"url": "rtmp://live.example.com@other.example.com/app/key"}}})",
       "needs a \"url\""},
      {R"({"outputs": {"a": {"url": "rtmp://live.example.com/app/key swfUrl=x"}}})", "needs a \"url\""},
      {R"({"outputs": {"a": {"url": "file://live.example.com/app/key"}}})", "needs a \"url\""},
      {R"({"outputs": {"a": {"url": "rtmp://live.example.com/app/***"}}})", "needs a \"url\""},
      {R"({"languages": ["es"], "outputs": {"a": {"url": "rtmp://live.example.com/a/b", "language": "fr"}}})",
       "no language"}};
  for (const auto& [body, expected] : cases) {
    const AdminResult result = put_show("shop", body);
    EXPECT_EQ(result.outcome, AdminOutcome::invalid_request) << body;
    EXPECT_THAT(result.body.value("error", ""), HasSubstr(expected)) << body;
  }
}

TEST_F(ExportTest, RecordedBroadcastKeepsThreeCopiesForTheBacklog) {
  const ChannelConfig config = get_entry(start_show("shop", R"({"recording": {}})")).config.value();
  EXPECT_EQ(config.payload_copy_count, 3);
  EXPECT_GE(config.retention, policy_.exports.max_backlog);
  EXPECT_EQ(std::get<RecordTask>(get_holder().leases.at(0).task).location.store, "archive");
}

TEST_F(ExportTest, AdmissionLeavesCapacityForTheLossOfAnEdge) {
  start_show("shop", R"({"recording": {}})");
  start_show("pushed", pushed_show);
  put_show("late", R"({"recording": {}})");
  const Error refusal = std::get<Error>(open_channel(make_media_request("late")));
  EXPECT_EQ(refusal.code, ErrorCode::capacity_exhausted);
  EXPECT_THAT(refusal.message, HasSubstr("max_export_count"));
  start_broadcast(make_media_request("plain"));

  edges_[0].report_timer.reset();
  kill_node(*edges_[0].node);
  simulation_.run_for(3s);
  EXPECT_EQ(edges_[1].leases.size(), 2U);
  // A recording that a failed store keeps from finishing holds no capacity.
  end_broadcast("shop");
  simulation_.run_for(200ms);
  start_broadcast(make_media_request("late"));
}

TEST_F(ExportTest, SilentHolderIsReplacedAndThenDismissed) {
  start_show("shop", R"({"recording": {}})");
  ExportingEdge& holder = get_holder();
  const uint64_t epoch = holder.leases.at(0).epoch;
  holder.node->host.pause();
  simulation_.run_for(3s);
  EXPECT_GT(get_other(holder).leases.at(0).epoch, epoch);
  holder.node->host.resume();
  simulation_.run_for(4s);
  EXPECT_TRUE(holder.leases.empty());
}

TEST_F(ExportTest, NewCoordinatorAdoptsTheLeases) {
  start_show("shop", R"({"recording": {}})");
  start_show("pushed", pushed_show);
  const std::array leases{edges_[0].leases, edges_[1].leases};
  restart_leader();
  simulation_.run_for(5s);
  EXPECT_TRUE((leases == std::array{edges_[0].leases, edges_[1].leases}));
  EXPECT_EQ(get_show("pushed").body["exports"]["outputs"]["site"]["state"], "running");
}

TEST_F(ExportTest, FencedHolderGetsAnEpochAboveTheStores) {
  start_show("shop", R"({"recording": {}})");
  ExportingEdge& holder = get_holder();
  holder.status = {.state = ExportState::fenced, .fencing_epoch = uint64_t{1} << 60U};
  simulation_.run_for(1s);
  EXPECT_GT(get_other(holder).leases.at(0).epoch, uint64_t{1} << 60U);
}

TEST_F(ExportTest, FailingExportIsAnnouncedOnceAndMovesEverLessOften) {
  start_show("shop", R"({"recording": {}})");
  for (ExportingEdge& edge : edges_)
    edge.status = {.state = ExportState::retrying, .error = "the disk is full"};
  std::set<uint64_t> epochs;
  for (int second = 0; second < 120; ++second) {
    simulation_.run_for(1s);
    for (const ExportLease& lease : get_holder().leases) epochs.insert(lease.epoch);
  }
  EXPECT_THAT(epochs, testing::SizeIs(testing::AllOf(testing::Ge(4), testing::Le(8))));
  EXPECT_EQ(count_events("export.failing"), 1);
  EXPECT_EQ(get_show("shop").body["exports"]["recording"]["error"], "the disk is full");
}

TEST_F(ExportTest, EdgeWithoutViewersIsPreferred) {
  ExportingEdge recorder;
  start_edge(recorder, "");
  wait_for_nodes();
  start_show("shop", R"({"recording": {}})");
  start_show("pushed", pushed_show);
  EXPECT_EQ(recorder.leases.size(), 2U);
  // It is no substitute for the last edge that has viewers.
  for (const TestNode& node : nodes_) {
    if (node.entry.role != Role::edge || &node == recorder.node) continue;
    EXPECT_EQ(execute_request({AdminAction::drain_node, node.entry.name}) == AdminOutcome::conflict,
              &node == edges_.back().node);
  }
  kill_node(*recorder.node);
}

TEST_F(ExportTest, RecordingIsAnnouncedListedAndDeleted) {
  const ChannelId id = start_show("shop", R"({"recording": {}, "dvr_window_s": 60})");
  EXPECT_EQ(find_access().value().dvr_window, 60s);
  get_holder().status.recording = {.duration = 5s, .gap_count = 1};
  simulation_.run_for(1s);
  EXPECT_EQ(access_recording(ResourceMethod::remove, id).outcome, AdminOutcome::conflict);
  restart_leader();
  end_broadcast("shop");
  finish_exports();
  restart_leader();
  EXPECT_EQ(count_events("recording.gap"), 1);
  EXPECT_EQ(count_events("recording.ready"), 1);
  EXPECT_TRUE(edges_[0].leases.empty() && edges_[1].leases.empty());
  const json page =
      send_request({ResourceKind::recording, ResourceMethod::list, "", "", {.state = "ready"}}).body;
  EXPECT_EQ(page["recordings"], json::array({access_recording(ResourceMethod::get, id).body}));
  EXPECT_EQ(page["recordings"][0]["duration_s"], 9);

  for (ExportingEdge& edge : edges_) edge.status = {};
  EXPECT_EQ(access_recording(ResourceMethod::remove, id).outcome, AdminOutcome::ok);
  EXPECT_FALSE(find_access());
  restart_leader();
  simulation_.run_for(3s);
  EXPECT_TRUE(std::holds_alternative<DeleteTask>(get_holder().leases.at(0).task));
  finish_exports();
  refresh_reports();
  restart_leader();
  EXPECT_EQ(access_recording(ResourceMethod::get, id).outcome, AdminOutcome::not_found);
}

TEST_F(ExportTest, RecorderLearnsThatTheLogHasExpired) {
  start_show("shop", R"({"recording": {}})");
  end_broadcast("shop");
  simulation_.run_for(policy_.exports.max_backlog - 5s);
  EXPECT_FALSE(std::get<RecordTask>(get_holder().leases.at(0).task).is_log_expired);
  simulation_.run_for(40s);
  EXPECT_TRUE(std::get<RecordTask>(get_holder().leases.at(0).task).is_log_expired);
}

TEST_F(ExportTest, PushesFollowTheShowAndHideTheirKeys) {
  start_show("shop", "{}");
  const json show = patch_show("shop", pushed_show).body;
  EXPECT_EQ(show["outputs"]["site"]["url"], "rtmps://live.example.com/app/***");
  simulation_.run_for(1s);
  const std::vector<ExportLease> leases = get_holder().leases;
  EXPECT_EQ(std::get<PushTask>(leases.at(0).task).url, "rtmps://live.example.com/app/key");
  EXPECT_EQ(put_show("shop", show.dump()).outcome, AdminOutcome::ok);
  simulation_.run_for(1s);
  EXPECT_TRUE(get_holder().leases == leases);
  patch_show("shop", R"({"outputs": {"site": null}})");
  simulation_.run_for(1s);
  EXPECT_TRUE(get_holder().leases.empty());
}

}  // namespace
}  // namespace tracksplit
