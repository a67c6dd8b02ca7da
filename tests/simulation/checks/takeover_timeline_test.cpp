#include "base/core/checksum.h"
#include "protocol/client/backup_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Publishes a second channel without the client library, so that it chooses each session's requests. Like
/// a client of release 0.4.0, it replays nothing.
class TakeoverTimelineTest : public ScriptedRunTest {
 protected:
  /// One connection, which sends an audio packet on request.
  struct Client {
    std::unique_ptr<Connection> connection;
    std::optional<PublishAccepted> accepted;
    PublishProgress progress;
    std::optional<ErrorCode> error;
  };

  TakeoverTimelineTest() { plan.cluster.node_counts[Role::merger] = 5; }

  Client& connect_client(const PublisherSession& session, bool is_backup = false) {
    const std::vector<SimulatedNode*> ingests = get_cluster().list_nodes(Role::ingest);
    Client& client = clients.emplace_back(Client{get_workload().get_viewer_host().connect(
        (is_backup ? ingests.back() : ingests.front())->get_client_address())});
    client.connection->set_handlers(
        {.on_frame =
             [&client](const Frame& frame) {
               dispatch_frame<PublishAccepted>(frame,
                                               [&](const auto& message) { client.accepted = message; });
               dispatch_frame<PublishAck>(frame,
                                          [&](const auto& message) { client.progress = message.progress; });
               dispatch_frame<Error>(frame, [&](const Error& error) { client.error = error.code; });
             },
         .on_close = [](const std::string&) {}});
    if (is_backup) client.connection->send(PublishAsBackup{});
    client.connection->send(PublishRequest{
        .channel = {.name = "talk", .rates = {.audio = {20ms, 16}}, .playout_delay = playout_delay},
        .session = session,
        .acknowledged_timestamps = {.audio = reported_timestamp}});
    EXPECT_TRUE(
        run->get_simulation().run_until([&] { return is_backup || client.accepted || client.error; }, 10s));
    return client;
  }

  void send_packets(const Client& client, uint64_t first_sequence, Duration first_timestamp,
                    uint64_t count = packet_count) {
    for (uint64_t index = 0; index < count; ++index, run_for(20ms)) {
      client.connection->send(PublishUnit{{.source = Source::audio,
                                           .sequence = first_sequence + index,
                                           .timestamp = SourceTime(first_timestamp + 20ms * index),
                                           .duration_us = 20'000,
                                           .checksum = compute_checksum({})}});
    }
    run_for(200ms);
  }

  /// Session 1 publishes from timestamp 0, and then loses its connection.
  void publish_first_session() {
    start_run();
    Client& client = connect_client({.id = 1});
    watch_channel(client);
    send_packets(client, 0, 0s);
    client.connection.reset();
  }

  std::vector<NodeId> list_replica_ids() { return get_cluster().find_entry(incarnation)->replicas; }

  void kill_mergers(size_t count) {
    const std::vector<NodeId> replicas = list_replica_ids();
    for (const NodeId id : std::span(replicas).first(count))
      SimulatedCluster::kill_node(*get_cluster().find_node(id));
  }

  Client& continue_session(uint64_t id) {
    return connect_client({.id = id, .attempt = 2, .resumed_incarnation = incarnation});
  }

  /// Takes the incarnation from `client`, and starts a viewer whose timestamps must never go back.
  void watch_channel(const Client& client) {
    incarnation = client.accepted.value().incarnation;
    viewer.emplace(
        get_workload().get_viewer_host(),
        ViewerOptions{.addresses = get_cluster().list_client_addresses(Role::edge),
                      .channel = "talk",
                      .cursor = Cursor{incarnation, 0}},
        Viewer::Handlers{.on_bundle = [this](const Bundle& bundle) {
          for (const OutputUnit& packet : bundle.audio.packets) {
            EXPECT_TRUE(release_times.empty() || release_times.rbegin()->first < packet.unit.timestamp);
            release_times.emplace(packet.unit.timestamp, run->get_simulation().get_time());
          }
        }});
  }

  /// Continues session 1, whose further packets must all be acknowledged and reach the viewer.
  const Client& expect_continuation() {
    const Client& client = continue_session(1);
    send_packets(client, packet_count, 2s);
    expect_second_packets(client);
    return client;
  }

  void expect_second_packets(const Client& client) {
    EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
    for (uint64_t index = 0; index < packet_count - 10; ++index) {
      ASSERT_TRUE(release_times.contains(SourceTime(2s + 20ms * index + client.progress.timestamp_offset)))
          << "index=" << index;
    }
  }

  /// Session 2 has replaced session 1 and sent the timestamps from 2 s on, and the log has lost that.
  void expect_refusal_or_floor() {
    const Client& client = continue_session(1);
    if (client.error == ErrorCode::replaced) return;
    send_packets(client, packet_count, 2s);
    expect_second_packets(client);
    EXPECT_GT(client.progress.timestamp_offset, timeline_reservation);
  }

  /// Session 2 takes over while no coordinator runs, and then `merger_count` replicas fail.
  void lose_unreported_session(size_t merger_count, bool is_last_replica_outdated = false) {
    publish_first_session();
    SimulatedNode& coordinator = *get_cluster().list_nodes(Role::coordinator).front();
    SimulatedCluster::kill_node(coordinator);
    SimulatedNode& last_replica = *get_cluster().find_node(list_replica_ids().back());
    if (is_last_replica_outdated) SimulatedCluster::kill_node(last_replica);
    Client& second = connect_client({.id = 2});
    send_packets(second, 0, 0s);
    ASSERT_EQ(second.progress.next_sequence.audio, packet_count);
    second.connection.reset();
    kill_mergers(merger_count);
    run_for(2s);
    if (is_last_replica_outdated) get_cluster().start_node(last_replica);
    get_cluster().start_node(coordinator);
    run_for(8s);
  }

  /// The coordinator, the leader and a follower fail while session 1 is connected.
  void interrupt_session_without_coordinator(bool is_last_replica_outdated) {
    start_run();
    Client& client = connect_client({.id = 1});
    watch_channel(client);
    const std::vector<NodeId> replicas = list_replica_ids();
    SimulatedNode& coordinator = *get_cluster().list_nodes(Role::coordinator).front();
    SimulatedNode& last_replica = *get_cluster().find_node(replicas.back());
    send_packets(client, 0, 0s, 10);
    SimulatedCluster::kill_node(coordinator);
    if (is_last_replica_outdated) SimulatedCluster::kill_node(last_replica);
    send_packets(client, 10, 200ms, packet_count - 10);
    kill_mergers(2);
    run_for(2s);
    if (is_last_replica_outdated) get_cluster().start_node(last_replica);
    get_cluster().start_node(coordinator);
    run_for(4s);
  }

  /// Two replicas are cut off while session 1 publishes and session 2, which is returned, waits as a backup.
  /// Without `has_backup`, it returns session 1.
  Client& lose_majority_beside_backup(bool is_backup_cut_off, bool has_backup = true) {
    plan.cluster.node_counts[Role::ingest] = 2;
    start_run();
    Client& primary = connect_client({.id = 1});
    watch_channel(primary);
    send_packets(primary, 0, 0s, 10);
    Client& backup = has_backup ? connect_client({.id = 2}, true) : primary;
    send_packets(primary, 10, 200ms, packet_count - 10);
    std::set<NodeId> minority{list_replica_ids()[0], list_replica_ids()[1]};
    if (is_backup_cut_off) minority.insert(get_cluster().list_nodes(Role::ingest).back()->data.id);
    for (const NodeId id : minority) {
      for (SimulatedNode& node : get_cluster().get_nodes()) {
        if (!minority.contains(node.data.id))
          get_network().partition(get_cluster().find_node(id)->host, node.host);
      }
    }
    return backup;
  }

  /// Kills the replicas, and restarts the ingests.
  void lose_every_copy() {
    kill_mergers(3);
    for (SimulatedNode* ingest : get_cluster().list_nodes(Role::ingest)) {
      SimulatedCluster::kill_node(*ingest);
      get_cluster().start_node(*ingest);
    }
    run_for(200ms);
  }

  /// A new viewer that reads the whole broadcast is told that the packets of session 1 are lost.
  void expect_announced_loss() {
    std::vector<LostRange> ranges;
    const Viewer reader(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "talk",
                         .cursor = Cursor{get_cluster().find_entry(incarnation)->generations.back().id, 0}},
                        {.on_loss = [&](const UnitsLost& loss) { ranges = loss.ranges; }});
    run_for(3s);
    ASSERT_EQ(ranges.size(), 1);
    EXPECT_LE(ranges[0].first_timestamp, SourceTime{});
    EXPECT_GT(ranges[0].end_timestamp, last_timestamp);
    EXPECT_EQ(get_cluster().find_entry(incarnation)->announced_loss_end, ranges[0].end_timestamp);
  }

  /// Session 1 publishes while no coordinator runs, and then every copy of its units is lost.
  void lose_unreported_start() {
    start_run();
    Client& client = connect_client({.id = 1});
    watch_channel(client);
    run_for(500ms);
    SimulatedNode& coordinator = *get_cluster().list_nodes(Role::coordinator).front();
    SimulatedCluster::kill_node(coordinator);
    send_packets(client, 0, 0s);
    ASSERT_EQ(release_times.size(), packet_count);
    client.connection.reset();
    lose_every_copy();
    get_cluster().start_node(coordinator);
    run_for(3s);
    ASSERT_FALSE(get_cluster().find_entry(incarnation)->timeline_limit);
  }

  static constexpr SourceTime last_timestamp{1980ms};
  static constexpr uint64_t packet_count = 100;
  ChannelId incarnation = ChannelId::none;
  Duration playout_delay{};
  std::optional<SourceTime> reported_timestamp;
  std::deque<Client> clients;
  std::map<SourceTime, Duration> release_times;
  std::optional<Viewer> viewer;
};

TEST_F(TakeoverTimelineTest, SessionKeepsItsOffset) {
  publish_first_session();
  kill_mergers(2);
  EXPECT_EQ(expect_continuation().progress.timestamp_offset, 0s);
}

TEST_F(TakeoverTimelineTest, SessionKeepsItsOffsetIfTheCoordinatorFailsWithTheMajority) {
  interrupt_session_without_coordinator(false);
  EXPECT_EQ(expect_continuation().progress.timestamp_offset, 0s);
}

TEST_F(TakeoverTimelineTest, SessionKeepsItsOffsetIfTheSurvivorIsOutdatedToo) {
  interrupt_session_without_coordinator(true);
  EXPECT_EQ(expect_continuation().progress.timestamp_offset, 0s);
}

TEST_F(TakeoverTimelineTest, TimestampsDoNotGoBackIfABackupIsCutOffWithTheMajority) {
  const Client& backup = lose_majority_beside_backup(true);
  const Client& client = continue_session(1);
  ASSERT_TRUE(run->get_simulation().run_until([&] { return backup.accepted.has_value(); }, 1s));
  send_packets(backup, 0, 0s);
  ASSERT_EQ(backup.progress.next_sequence.audio, packet_count);
  send_packets(client, packet_count, 2s);
  expect_second_packets(client);
}

TEST_F(TakeoverTimelineTest, UnitsKeepThePlayoutDelayBesideABackupThatIsCutOff) {
  playout_delay = 10s;
  const Client& backup = lose_majority_beside_backup(true);
  const Client& client = continue_session(1);
  const Duration send_time = run->get_simulation().get_time();
  send_packets(client, packet_count, 2s);
  send_packets(backup, 0, 0s);
  get_network().heal_partitions();
  run_for(playout_delay);
  const auto release = release_times.lower_bound(SourceTime(2s));
  ASSERT_NE(release, release_times.end());
  EXPECT_NEAR((release->second - send_time) / 1ms, playout_delay / 1ms, 300);
}

TEST_F(TakeoverTimelineTest, TimestampsDoNotGoBackIfAnEncoderConnectsBeyondThePartition) {
  lose_majority_beside_backup(true, false);
  const Client& client = continue_session(1);
  const Client& backup = connect_client({.id = 2}, true);
  run_for(1s);
  ASSERT_TRUE(backup.accepted);
  send_packets(backup, 0, 0s);
  send_packets(client, packet_count, 2s);
  ASSERT_EQ(backup.progress.next_sequence.audio, packet_count);
  ASSERT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  get_network().heal_partitions();
  run_for(2s);

  std::vector<SourceTime> timestamps;
  const Viewer recorder(get_workload().get_viewer_host(),
                        {.addresses = get_cluster().list_client_addresses(Role::edge),
                         .channel = "talk",
                         .cursor = Cursor{incarnation, 0}},
                        {.on_bundle = [&](const Bundle& bundle) {
                          for (const OutputUnit& packet : bundle.audio.packets)
                            timestamps.push_back(packet.unit.timestamp);
                        }});
  send_packets(client, 2 * packet_count, 4s, 2 * packet_count);
  ASSERT_FALSE(timestamps.empty());
  EXPECT_EQ(std::ranges::adjacent_find(timestamps, std::greater_equal()), timestamps.end());
  EXPECT_GT(timestamps.back(), SourceTime(7500ms + client.progress.timestamp_offset));
}

TEST_F(TakeoverTimelineTest, SessionKeepsItsOffsetIfTheBackupIsNotCutOff) {
  lose_majority_beside_backup(false).connection.reset();
  EXPECT_EQ(expect_continuation().progress.timestamp_offset, 0s);
}

TEST_F(TakeoverTimelineTest, SessionWithoutAReplayContinuesIfEveryCopyOfItsUnitsIsLost) {
  publish_first_session();
  lose_every_copy();
  EXPECT_EQ(expect_continuation().progress.timestamp_offset, 0s);
}

TEST_F(TakeoverTimelineTest, LastUnitsAreAnnouncedIfTheSessionOnlyResumesToEnd) {
  publish_first_session();
  lose_every_copy();
  continue_session(1).connection->send(PublishEnd{});
  expect_announced_loss();
}

TEST_F(TakeoverTimelineTest, ReportedTimestampEndsTheLossIfTheSessionOnlyResumesToEnd) {
  publish_first_session();
  lose_every_copy();
  reported_timestamp = last_timestamp;
  continue_session(1).connection->send(PublishEnd{});
  expect_announced_loss();
  EXPECT_EQ(get_cluster().find_entry(incarnation)->announced_loss_end, last_timestamp + 1us);
}

TEST_F(TakeoverTimelineTest, NextSessionFollowsTheLostUnitsOfOneThatHasResumedWithoutAUnit) {
  publish_first_session();
  lose_every_copy();
  reported_timestamp = last_timestamp;
  continue_session(1).connection.reset();
  reported_timestamp.reset();
  send_packets(connect_client({.id = 2}), 0, 0s);
  expect_announced_loss();
  EXPECT_EQ(release_times.size(), 2 * packet_count);
  EXPECT_LT(release_times.rbegin()->first, SourceTime(20s));
}

TEST_F(TakeoverTimelineTest, FirstUnitsAreAnnouncedIfNoCoordinatorHasStoredThemAndTheEncoderRestarts) {
  ASSERT_NO_FATAL_FAILURE(lose_unreported_start());
  send_packets(connect_client({.id = 2}), 0, 0s);
  expect_announced_loss();
  EXPECT_EQ(release_times.size(), 2 * packet_count);
}

TEST_F(TakeoverTimelineTest, FirstUnitsAreAnnouncedIfNoCoordinatorHasStoredThemAndTheSessionResumes) {
  ASSERT_NO_FATAL_FAILURE(lose_unreported_start());
  EXPECT_EQ(expect_continuation().progress.timestamp_offset, 0s);
  expect_announced_loss();
}

TEST_F(TakeoverTimelineTest, SessionCannotGoBackInTime) {
  publish_first_session();
  kill_mergers(2);
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 1980ms);
  EXPECT_EQ(client.error, ErrorCode::timestamp_regression);
  EXPECT_LE(client.progress.next_sequence.audio, packet_count);
}

TEST_F(TakeoverTimelineTest, ReplacedSessionStaysReplacedWithoutASurvivor) {
  publish_first_session();
  Client& second = connect_client({.id = 2});
  send_packets(second, 0, 0s);
  second.connection.reset();
  kill_mergers(3);
  EXPECT_EQ(continue_session(1).error, ErrorCode::replaced);
  const Client& continued = continue_session(2);
  send_packets(continued, packet_count, 2s);
  EXPECT_EQ(continued.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_EQ(continued.progress.timestamp_offset, second.progress.timestamp_offset);
}

TEST_F(TakeoverTimelineTest, RemainingReplicaKnowsTheReplacedSession) {
  lose_unreported_session(2);
  EXPECT_EQ(continue_session(1).error, ErrorCode::replaced);
}

TEST_F(TakeoverTimelineTest, TimestampsDoNotGoBackIfNoReplicaKnowsTheLatestSession) {
  lose_unreported_session(3);
  expect_refusal_or_floor();
}

TEST_F(TakeoverTimelineTest, TimestampsDoNotGoBackIfTheSurvivorLacksTheLatestSession) {
  lose_unreported_session(2, true);
  expect_refusal_or_floor();
}

}  // namespace
}  // namespace tracksplit
