#include "roles/ingest/validation.h"
#include "roles/ingest/fake_cluster.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

/// Speaks the protocol directly, so that it can break it.
struct RawClient {
  RawClient(Runtime& runtime, const std::string& address) : connection(runtime.connect(address)) {
    connection->set_handlers({.on_frame = [this](const Frame& frame) { record_frame(frame); },
                              .on_close = [this](const std::string&) { is_closed = true; }});
  }
  void record_frame(const Frame& frame) {
    if (frame.type == PublishAck::type) ++ack_count;
    if (frame.type == Error::type) error = decode<Error>(frame.body);
    dispatch_frame<PublishAccepted, PublishAck>(frame,
                                                [this](const auto& message) { progress = message.progress; });
  }

  std::unique_ptr<Connection> connection;
  std::optional<PublishProgress> progress;
  std::optional<Error> error;
  size_t ack_count = 0;
  bool is_closed = false;
};

class IngestValidationTest : public FakeClusterTest {
 protected:
  RawClient& connect_client() { return clients.emplace_back(client_host, addresses[0]); }

  RawClient& open_channel(const std::string& name) {
    RawClient& client = connect_client();
    client.connection->send(
        PublishRequest{.channel = make_request(name), .session = {.id = 7, .attempt = 1}});
    EXPECT_TRUE(simulation.run_until([&] { return client.progress.has_value(); }, 1s));
    return client;
  }

  void expect_error(const RawClient& client, ErrorCode code, const std::string& text) {
    ASSERT_TRUE(simulation.run_until([&] { return client.is_closed; }, 40s));
    ASSERT_TRUE(client.error);
    EXPECT_EQ(client.error->code, code);
    EXPECT_THAT(client.error->message, HasSubstr(text));
  }

  std::deque<RawClient> clients;
};

TEST_F(IngestValidationTest, ReplayWithoutARequestIsRefused) {
  for (const RawClient* client : {&open_channel("news"), &connect_client()}) {
    client->connection->send(PublishReplayEnd{});
    expect_error(*client, ErrorCode::malformed_message, "without a PublishReplayRequest");
  }
}

TEST_F(IngestValidationTest, SettledInputOutOfRangeIsRefused) {
  const std::pair<SettledInput, const char*> cases[] = {
      {{.end_sequence = {UINT64_MAX, 0}}, "settled.end_sequence"},
      {{.timestamp_offset = Duration::max()}, "settled.timestamp_offset"}};
  for (const auto& [settled, expected] : cases) {
    const RawClient& client = connect_client();
    client.connection->send(
        PublishRequest{.channel = make_request(), .session = {.id = 7}, .settled = settled});
    expect_error(client, ErrorCode::invalid_request, expected);
  }
}

TEST_F(IngestValidationTest, ExcessBytesWithoutCapacityAreRefusedAfterEarlierUnitsAreAcknowledged) {
  const RawClient& client = open_channel("news");
  state.admission_refusal = {ErrorCode::capacity_exhausted, "merger disk exhausted", 5s};
  uint64_t frame_count = 0;
  for (; !client.is_closed && frame_count < 150; simulation.run_for(20ms))
    client.connection->send(PublishUnit{make_unit(Source::video, frame_count++, 60'000)});
  expect_error(client, ErrorCode::capacity_exhausted, "more than it reserved");
  EXPECT_THAT(client.error->message, HasSubstr("merger disk exhausted"));
  EXPECT_EQ(client.error->retry_after, 0s);
  EXPECT_LT(frame_count, 150);
  EXPECT_EQ(client.progress->next_sequence.video, state.logs.begin()->second.units.size());
}

TEST_F(IngestValidationTest, ExcessBytesAreMeasuredAcrossConnections) {
  RawClient* client = &open_channel("news");
  state.admission_refusal = {ErrorCode::capacity_exhausted, "merger disk exhausted", 5s};
  for (uint64_t sequence = 0; !client->is_closed && sequence < 300; simulation.run_for(20ms)) {
    client->connection->send(PublishUnit{make_unit(Source::video, sequence++, 60'000)});
    if (sequence % 40 != 0) continue;
    simulation.run_for(50ms);
    client->connection.reset();
    client = &connect_client();
    client->connection->send(PublishRequest{
        .channel = make_request(),
        .session = {
            .id = 7, .attempt = static_cast<uint32_t>(sequence), .resumed_incarnation = ChannelId{1}}});
    ASSERT_TRUE(simulation.run_until([&] { return client->progress.has_value(); }, 1s));
  }
  expect_error(*client, ErrorCode::capacity_exhausted, "more than it reserved");
}

TEST_F(IngestValidationTest, BitRateOfAGrantAppliesBelowTheReservation) {
  RawClient& client = connect_client();
  client.connection->send(
      PublishRequest{.channel = make_request(), .token = "limited", .session = {.id = 7}});
  ASSERT_TRUE(simulation.run_until([&] { return client.progress.has_value(); }, 1s));
  state.channels.at(ChannelId{1}).config.value().request.rates.video.kbps = 1000;
  uint64_t sequence = 0;
  for (; sequence < 500; simulation.run_for(20ms))
    client.connection->send(PublishUnit{make_unit(Source::video, sequence++, 250)});
  ASSERT_FALSE(client.is_closed);
  for (; !client.is_closed && sequence < 700; simulation.run_for(20ms))
    client.connection->send(PublishUnit{make_unit(Source::video, sequence++, 2000)});
  expect_error(client, ErrorCode::unauthorized, "max_video_kbps=100");
}

class SessionRateTest : public IngestValidationTest {
 protected:
  /// Closes the previous session. 80 frames are too few for a measurement.
  RawClient& publish_session(uint64_t session_id, size_t frame_size, uint64_t frame_count) {
    if (!clients.empty()) clients.back().connection.reset();
    RawClient& client = connect_client();
    client.connection->send(
        PublishRequest{.channel = make_request(), .session = {.id = session_id, .attempt = 1}});
    EXPECT_TRUE(simulation.run_until([&] { return client.progress.has_value(); }, 1s));
    state.admission_refusal = {ErrorCode::capacity_exhausted, "merger disk exhausted", 5s};
    for (uint64_t sequence = 0; !client.is_closed && sequence < frame_count; simulation.run_for(20ms))
      client.connection->send(PublishUnit{make_unit(Source::video, sequence++, frame_size)});
    return client;
  }
};

TEST_F(SessionRateTest, NewSessionIsNotRefusedForTheExcessOfItsPredecessor) {
  ASSERT_FALSE(publish_session(7, 1500, 80).is_closed);
  const RawClient& client = publish_session(8, 100, 200);
  EXPECT_FALSE(client.is_closed);
  EXPECT_EQ(client.progress->next_sequence.video, 200);
}

TEST_F(SessionRateTest, ExcessBytesAreMeasuredAcrossSessions) {
  ASSERT_FALSE(publish_session(7, 1500, 80).is_closed);
  expect_error(publish_session(8, 1500, 80), ErrorCode::capacity_exhausted, "more than it reserved");
}

TEST_F(SessionRateTest, SessionsThatEachStayWithinTheBurstAreRefusedTogether) {
  uint64_t session_id = 7;
  while (session_id < 17 && !publish_session(session_id, 750, 75).is_closed) ++session_id;
  expect_error(clients.back(), ErrorCode::capacity_exhausted, "more than it reserved");
}

TEST_F(IngestValidationTest, TakeoverThatCannotPublishReplacesNobody) {
  open_channel("news");
  state.channels.at(ChannelId{1}).config.value().request.rates.audio = {};
  const std::pair<PerSource<SourceRate>, const char*> cases[] = {
      {make_request().rates, "declares audio, which the live channel lacks"},
      {{}, "neither a video nor an audio rate"},
      {{.video = {-40ms}, .audio = {20ms}}, "unit_interval_us=-40000"},
      {{.video = {11s}}, "unit_interval_us=11000000"}};
  for (const auto& [rates, text] : cases) {
    const RawClient& client = connect_client();
    client.connection->send(
        PublishRequest{.channel = {.name = "news", .rates = rates}, .session = {.id = 8}});
    expect_error(client, ErrorCode::invalid_request, text);
  }
  EXPECT_EQ(state.logs.at(ChannelId{1}).session_id, 7);
}

TEST_F(IngestValidationTest, TakeoverWithinTheReservationNeedsNoCoordinator) {
  open_channel("news");
  state.channels.at(ChannelId{1}).config.value().request.rates.video.kbps *= 2;
  state.is_coordinator_reachable = false;
  const RawClient& client = connect_client();
  client.connection->send(PublishRequest{.channel = make_request(), .session = {.id = 8, .attempt = 2}});
  EXPECT_TRUE(simulation.run_until([&] { return client.progress.has_value(); }, 1s));
}

TEST_F(IngestValidationTest, ExcessBytesAreSlowedWhileNoCoordinatorAnswers) {
  const RawClient& client = open_channel("news");
  state.admission_refusal = {ErrorCode::unavailable, "no coordinator", 200ms};
  for (uint64_t sequence = 0; sequence < 200; ++sequence)
    client.connection->send(PublishUnit{make_unit(Source::video, sequence, 500'000)});
  simulation.run_for(4s);
  EXPECT_FALSE(client.is_closed);
  EXPECT_THAT(client.progress->next_sequence.video, testing::AllOf(testing::Gt(0), testing::Lt(100)));
}

TEST_F(IngestValidationTest, InvalidUnitIsRefusedAfterEarlierUnitsAreAcknowledged) {
  const std::vector<std::tuple<std::function<void(Unit&)>, ErrorCode, std::string>> cases{
      {[](Unit& unit) { unit.checksum = 0x1234; }, ErrorCode::bad_checksum, "checksum=0x00001234"},
      {[](Unit& unit) { unit.timestamp -= 25ms; }, ErrorCode::timestamp_regression,
       "timestamp=15000 us is not after the previous timestamp=20000"},
      {[](Unit& unit) { unit.timestamp -= 20ms; }, ErrorCode::timestamp_regression, "timestamp=20000"},
      {[](Unit& unit) { unit.sequence = 5; }, ErrorCode::sequence_gap, "sequence=5: expected sequence=2"},
      {[](Unit& unit) { unit.flags = unit_flags::fallback; }, ErrorCode::malformed_message, "flags=0x04"},
      {[](Unit& unit) { unit.source = Source{9}; }, ErrorCode::malformed_message, "source=9"},
      {[](Unit& unit) { unit.duration_us = 0; }, ErrorCode::malformed_message, "duration_us=0"},
      {[](Unit& unit) { unit.timestamp = SourceTime::min(); }, ErrorCode::malformed_message, "magnitude"},
      {[](Unit& unit) { unit.presentation_offset_us = INT32_MIN; }, ErrorCode::malformed_message,
       "presentation_offset_us=-2147483648"}};
  const RawClient& bystander = open_channel("bystander");
  for (const auto& [corrupt_unit, code, text] : cases) {
    SCOPED_TRACE(text);
    const RawClient& client = open_channel("channel" + std::to_string(clients.size()));
    Unit invalid_unit = make_unit(Source::video, 2);
    corrupt_unit(invalid_unit);
    for (const Unit& unit : {make_unit(Source::video, 0), make_unit(Source::video, 1), invalid_unit,
                             make_unit(Source::audio, 0)}) {
      client.connection->send(PublishUnit{unit});
    }
    expect_error(client, code, text);
    EXPECT_EQ(client.progress->next_sequence, (PerSource<uint64_t>{2, 0}));
    EXPECT_EQ(state.logs.rbegin()->second.units.size(), 2);
    simulation.run_for(100ms);
  }
  bystander.connection->send(PublishUnit{make_unit(Source::audio, 0)});
  EXPECT_TRUE(simulation.run_until([&] { return bystander.progress->next_sequence.audio == 1; }, 1s));
}

TEST_F(IngestValidationTest, InvalidFrameIsRefused) {
  const std::vector<std::tuple<FrameHeader, ErrorCode, std::string>> cases{
      {{.version = 9, .type = PublishUnit::type}, ErrorCode::unsupported_version, "version 9"},
      {{.body_size = 5'000'000, .type = PublishUnit::type}, ErrorCode::message_too_large, "5000000"},
      {{.type = PublishUnit::type}, ErrorCode::malformed_message, "type=12"},
      {{.type = WatchRequest::type}, ErrorCode::malformed_message, "type=20"}};
  for (const auto& [header, code, text] : cases) {
    const RawClient& client = open_channel("channel" + std::to_string(clients.size()));
    client.connection->send_encoded(encode_to_bytes(header));
    expect_error(client, code, text);
  }
}

TEST_F(IngestValidationTest, LargestUnitIsAcceptedAndDuplicateIsDropped) {
  const RawClient& client = open_channel("news");
  for (const uint64_t sequence : {0, 0, 1}) {
    client.connection->send(PublishUnit{make_unit(Source::video, sequence, max_payload_size)});
  }
  ASSERT_TRUE(simulation.run_until([&] { return client.progress->next_sequence.video == 2; }, 1s));
  EXPECT_EQ(state.logs[ChannelId{1}].units.size(), 2);
}

TEST_F(IngestValidationTest, StreamContinuesAfterTimestampOutlierButNotFromZero) {
  const RawClient& client = open_channel("news");
  uint64_t sequence = 0;
  for (const Duration time : {100s, 101s, 9000s, 102s, 103s, 0s}) {
    Unit unit = make_unit(Source::audio, sequence++);
    unit.timestamp = SourceTime(time);
    client.connection->send(PublishUnit{unit});
  }
  expect_error(client, ErrorCode::timestamp_regression, "sequence=5");
}

TEST_F(IngestValidationTest, MessagesOutOfOrderAreRefused) {
  const RawClient& early = connect_client();
  early.connection->send(PublishUnit{make_unit(Source::video, 0)});
  expect_error(early, ErrorCode::malformed_message, "before PublishAccepted");

  const RawClient& repeated = open_channel("news");
  repeated.connection->send(PublishRequest{.channel = make_request(), .session = {.id = 8}});
  expect_error(repeated, ErrorCode::malformed_message, "only one PublishRequest");
}

TEST_F(IngestValidationTest, SessionCannotResumeAnotherChannel) {
  open_channel("news");
  const RawClient& client = connect_client();
  client.connection->send(PublishRequest{.channel = make_request("sport"),
                                         .session = {.id = 7, .resumed_incarnation = ChannelId{1}}});
  expect_error(client, ErrorCode::invalid_request, "another channel");
}

TEST_F(IngestValidationTest, ProtectedChannelNeedsItsToken) {
  const RawClient& refused = connect_client();
  refused.connection->send(PublishRequest{.channel = make_request("protected"), .session = {.id = 7}});
  expect_error(refused, ErrorCode::unauthorized, "wrong token");
  EXPECT_TRUE(state.channels.empty());

  const RawClient& accepted = connect_client();
  accepted.connection->send(PublishRequest{make_request("protected"), "secret", {.id = 7}});
  EXPECT_TRUE(simulation.run_until([&] { return accepted.progress.has_value(); }, 1s));
}

TEST_F(IngestValidationTest, SilentConnectionsTimeOut) {
  expect_error(connect_client(), ErrorCode::unavailable, "no PublishRequest within 5 s");
  expect_error(open_channel("news"), ErrorCode::unavailable, "no message for 30 s");
}

TEST_F(IngestValidationTest, ConnectionBeyondLimitIsRedirected) {
  for (size_t index = 0; index < max_connection_count; ++index) connect_client();
  simulation.run_for(10ms);
  const RawClient& client = connect_client();
  expect_error(client, ErrorCode::unavailable, "max_connection_count=8");
  EXPECT_EQ(client.error->redirect, addresses[1]);
}

TEST_F(IngestValidationTest, BusyIngestBatchesAcknowledgementsAndSendsTheLastBeforeAnError) {
  ingest_hosts[0]->set_utilization(0.9F);
  const RawClient& client = open_channel("news");
  for (uint64_t sequence = 0; sequence < 100; ++sequence) {
    simulation.run_for(5ms);
    client.connection->send(PublishUnit{make_unit(Source::audio, sequence)});
  }
  client.connection->send(PublishUnit{make_unit(Source::audio, 999)});
  expect_error(client, ErrorCode::sequence_gap, "expected sequence=100");
  EXPECT_EQ(client.progress->next_sequence.audio, 100);
  EXPECT_THAT(client.ack_count, testing::AllOf(testing::Ge(12), testing::Le(14)));
}

TEST_F(IngestValidationTest, FullWindowPausesReading) {
  const RawClient& client = open_channel("news");
  state.is_withholding_acks = true;
  for (uint64_t sequence = 0; sequence < 2000; ++sequence) {
    client.connection->send(PublishUnit{make_unit(Source::audio, sequence)});
  }
  simulation.run_for(300ms);
  EXPECT_EQ(state.logs[ChannelId{1}].units.size(), input_window_unit_count);
  state.is_withholding_acks = false;
  elect_merger(1);
  EXPECT_TRUE(simulation.run_until([&] { return client.progress->next_sequence.audio == 2000; }, 1s));
}

}  // namespace
}  // namespace tracksplit
