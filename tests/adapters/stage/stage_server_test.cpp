#include <gmock/gmock.h>

#include "adapters/stage/stage_check.h"
#include "adapters/stage/stage_harness.h"

namespace tracksplit {
namespace {

using State = StageServer::State;
using testing::HasSubstr;

TEST(StageServer, ServesConcurrentLeasesFromOneProcess) {
  const OfferLease offer = make_stage_offer("shared", Source::audio);
  StageHarness harness(TEST_PROGRAM_DIRECTORY, offer);
  EXPECT_FALSE(harness.stage->is_ready());
  harness.stage->submit(Position{0}, {});
  ASSERT_TRUE(harness.wait_for_results(1));

  const std::unique_ptr<Stage> first_stage = std::move(harness.stage);
  harness.start_stage(offer);
  EXPECT_TRUE(harness.stage->is_ready());
  harness.stage->submit(Position{0}, {});
  first_stage->submit(Position{1}, {});
  ASSERT_TRUE(harness.wait_for_results(3));
  for (const StageResult& result : harness.results) EXPECT_EQ(result.payload, harness.results[0].payload);
}

TEST(StageServer, ChecksParametersInAnEmptySession) {
  EventLoop loop;
  ProgramLauncher launcher(loop, loop.get_poller(), {TEST_PROGRAM_DIRECTORY});
  const nlohmann::json parameters{{"error", "unknown voice"}};
  EXPECT_NO_THROW(check_stage_program(launcher, make_stage_offer("shared", Source::audio)));
  EXPECT_NO_THROW(check_stage_program(launcher, make_stage_offer("shared", Source::video, parameters)));
  EXPECT_THAT([&] { check_stage_program(launcher, make_stage_offer("shared", Source::audio, parameters)); },
              testing::ThrowsMessage<std::invalid_argument>(HasSubstr("unknown voice")));
}

TEST(StageServer, FailsItsLeasesAndRestartsAfterACrash) {
  const OfferLease offer = make_stage_offer("shared", Source::audio);
  StageHarness harness(TEST_PROGRAM_DIRECTORY, offer);
  harness.stage->submit(Position{0}, {});
  harness.stage->submit(Position{1}, {.payload = Bytes::copy_from(std::string_view("exit"))});
  ASSERT_TRUE(harness.run_until(
      [&] { return !harness.results.empty() && harness.get_server_state() != State::ready; }));
  EXPECT_EQ(harness.wait_for_failure(), "tracksplit-server-shared closed the session");

  ASSERT_TRUE(harness.run_until([&] { return harness.get_server_state() == State::ready; }));
  harness.failure.reset();
  harness.start_stage(offer);
  harness.stage->submit(Position{0}, {});
  ASSERT_TRUE(harness.wait_for_results(2));
  EXPECT_NE(harness.results[1].payload, harness.results[0].payload);
}

TEST(StageServer, IsRestartedWithMoreTimeUntilItLoadsWithinItsTimeout) {
  EventLoop loop;
  ProgramLauncher launcher(loop, loop.get_poller(), {TEST_PROGRAM_DIRECTORY});
  std::vector<State> states;
  std::optional<StageServer> server;
  const auto record_state = [&] {
    if (states.emplace_back(server->get_state()) == State::ready) loop.stop();
  };
  server.emplace(loop, launcher, launcher.list_servers().at("slow"), Source::audio, record_state, 100ms);
  loop.run();
  ASSERT_GT(states.size(), 3);
  states.resize(3);
  EXPECT_THAT(states, testing::ElementsAre(State::loading, State::stopped, State::loading));
}

TEST(StageServer, MayDeclineAPool) {
  const OfferLease offer = make_stage_offer("shared", Source::video);
  StageHarness harness(TEST_PROGRAM_DIRECTORY, offer);
  EXPECT_THAT(harness.wait_for_failure(), HasSubstr("closed the session"));
  EXPECT_THAT([&] { harness.start_stage(offer); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("does not serve this pool")));
}

}  // namespace
}  // namespace tracksplit
