#include "base/core/checksum.h"
#include "protocol/client/backup_messages.h"
#include "simulation/checks/scripted_run.h"

namespace tracksplit {
namespace {

/// Publishes a second channel without the client library, so that it chooses each session's requests.
class TimelineHandoverTest : public ScriptedRunTest {
 protected:
  /// One connection, which sends an audio packet on request.
  struct Client {
    std::unique_ptr<Connection> connection;
    std::optional<PublishAccepted> accepted;
    PublishProgress progress;
    std::optional<ErrorCode> error;
  };

  TimelineHandoverTest() { plan.cluster.node_counts[Role::merger] = 5; }

  Client& connect_client(const PublisherSession& session, ChannelId lost_incarnation = ChannelId::none,
                         bool is_backup = false) {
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
        .lost_incarnation = lost_incarnation});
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
    incarnation = client.accepted.value().incarnation;
    send_packets(client, 0, 0s);
    client.connection.reset();
  }

  std::vector<NodeId> list_replica_ids() {
    return get_cluster()
        .list_nodes(Role::ingest)
        .back()
        ->process->directory->find_channel(incarnation)
        ->replicas;
  }

  void kill_mergers(size_t count) {
    const std::vector<NodeId> replicas = list_replica_ids();
    for (const NodeId id : std::span(replicas).first(count))
      SimulatedCluster::kill_node(*get_cluster().find_node(id));
  }

  Client& continue_session(uint64_t id, Duration offset = 0s) {
    return connect_client(
        {.id = id, .attempt = 2, .first_sequence = {0, packet_count}, .timestamp_offset = offset},
        incarnation);
  }

  /// Session 2 takes over while no coordinator runs, and then `merger_count` replicas fail.
  void lose_unreported_takeover(size_t merger_count, bool is_last_replica_outdated = false) {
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
    incarnation = client.accepted.value().incarnation;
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
    incarnation = primary.accepted.value().incarnation;
    send_packets(primary, 0, 0s, 10);
    Client& backup = has_backup ? connect_client({.id = 2}, ChannelId::none, true) : primary;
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

  static constexpr uint64_t packet_count = 100;
  ChannelId incarnation = ChannelId::none;
  Duration playout_delay{};
  std::deque<Client> clients;
};

TEST_F(TimelineHandoverTest, SessionKeepsItsOffset) {
  publish_first_session();
  kill_mergers(2);
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 2s);
  EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_EQ(client.progress.timestamp_offset, 0s);
}

TEST_F(TimelineHandoverTest, SessionKeepsItsOffsetIfTheCoordinatorFailsWithTheMajority) {
  interrupt_session_without_coordinator(false);
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 2s);
  EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_EQ(client.progress.timestamp_offset, 0s);
}

TEST_F(TimelineHandoverTest, IngestAloneDoesNotRuleOutATakeover) {
  interrupt_session_without_coordinator(true);
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 2s);
  EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_GT(client.progress.timestamp_offset, timeline_reservation);
}

TEST_F(TimelineHandoverTest, SessionStartsAtTheFloorIfABackupIsCutOffWithTheMajority) {
  const Client& backup = lose_majority_beside_backup(true);
  const Client& client = continue_session(1);
  send_packets(backup, 0, 0s);
  ASSERT_EQ(backup.progress.next_sequence.audio, packet_count);
  send_packets(client, packet_count, 2s);
  EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_GT(client.progress.timestamp_offset, timeline_reservation);
}

TEST_F(TimelineHandoverTest, UnitsOfABackupThatIsCutOffKeepThePlayoutDelay) {
  playout_delay = 10s;
  const Client& backup = lose_majority_beside_backup(true);
  std::optional<Duration> release_time;
  const Viewer viewer(get_workload().get_viewer_host(),
                      {.addresses = get_cluster().list_client_addresses(Role::edge),
                       .channel = "talk",
                       .cursor = Cursor{incarnation, 0}},
                      {.on_bundle = [&](const Bundle& bundle) {
                        if (!release_time && bundle.audio.packets.at(0).unit.timestamp >= SourceTime(2s))
                          release_time = run->get_simulation().get_time();
                      }});
  send_packets(continue_session(1), packet_count, 2s);
  const Duration send_time = run->get_simulation().get_time();
  send_packets(backup, 0, 0s);
  get_network().heal_partitions();
  run_for(playout_delay);
  EXPECT_NEAR((release_time.value() - send_time) / 1ms, playout_delay / 1ms, 300);
}

TEST_F(TimelineHandoverTest, SuccessorFollowsAnEncoderThatConnectsBeyondThePartition) {
  lose_majority_beside_backup(true, false);
  const Client& client = continue_session(1);
  const Client& backup = connect_client({.id = 2}, ChannelId::none, true);
  run_for(1s);
  ASSERT_TRUE(backup.accepted);
  send_packets(backup, 0, 0s);
  send_packets(client, packet_count, 2s);
  ASSERT_EQ(backup.progress.next_sequence.audio, packet_count);
  ASSERT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  get_network().heal_partitions();
  run_for(2s);

  std::vector<SourceTime> timestamps;
  const Viewer viewer(get_workload().get_viewer_host(),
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

TEST_F(TimelineHandoverTest, SessionKeepsItsOffsetIfTheBackupIsNotCutOff) {
  lose_majority_beside_backup(false).connection.reset();
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 2s);
  EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_EQ(client.progress.timestamp_offset, 0s);
}

TEST_F(TimelineHandoverTest, SessionCannotGoBackInTime) {
  publish_first_session();
  kill_mergers(2);
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 1980ms);
  EXPECT_EQ(client.error, ErrorCode::timestamp_regression);
  EXPECT_EQ(client.progress.next_sequence.audio, 0);
}

TEST_F(TimelineHandoverTest, ReplacedSessionDoesNotGetTheSuccessor) {
  publish_first_session();
  Client& second = connect_client({.id = 2});
  send_packets(second, 0, 0s);
  second.connection.reset();
  kill_mergers(3);
  EXPECT_EQ(continue_session(1).error, ErrorCode::replaced);
  const Client& continued = continue_session(2, second.progress.timestamp_offset);
  send_packets(continued, packet_count, 2s);
  EXPECT_EQ(continued.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_EQ(continued.progress.timestamp_offset, second.progress.timestamp_offset);
}

TEST_F(TimelineHandoverTest, RemainingReplicaReportsATakeover) {
  lose_unreported_takeover(2);
  EXPECT_EQ(continue_session(1).error, ErrorCode::replaced);
}

TEST_F(TimelineHandoverTest, SessionStartsAtTheFloorIfNothingRulesOutATakeover) {
  lose_unreported_takeover(3);
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 2s);
  EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_GT(client.progress.timestamp_offset, timeline_reservation);
}

TEST_F(TimelineHandoverTest, OutdatedReplicaDoesNotRuleOutATakeover) {
  lose_unreported_takeover(2, true);
  const Client& client = continue_session(1);
  send_packets(client, packet_count, 2s);
  EXPECT_EQ(client.progress.next_sequence.audio, 2 * packet_count);
  EXPECT_GT(client.progress.timestamp_offset, timeline_reservation);
}

}  // namespace
}  // namespace tracksplit
