#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "adapters/stage/stage_harness.h"

namespace tracksplit {
namespace {

std::vector<pid_t> list_child_processes() {
  std::ifstream file("/proc/thread-self/children");
  return {std::istream_iterator<pid_t>(file), {}};
}

/// Returns the id of the process that serves a new lease.
pid_t run_lease(StageHarness& harness, const OfferLease& offer) {
  harness.start_stage(offer);
  harness.stage->submit(Position{}, {});
  if (!harness.wait_for_results(harness.results.size() + 1)) return 0;
  return nlohmann::json::parse(harness.results.back().payload.as_text()).at("pid");
}

TEST(ProgramLauncher, KillsTheChildOfAProgramWithItsLease) {
  StageHarness harness(TEST_PROGRAM_DIRECTORY,
                       make_stage_offer("scripted", Source::audio, {{"behavior", "hang_in_child"}}));
  harness.stage->submit(Position{}, {});
  ASSERT_TRUE(harness.wait_for_results(1));
  // This link is absent once the process has exited, even if nobody reaps it.
  const std::filesystem::path program_link =
      std::filesystem::path("/proc") / harness.results[0].payload.as_text() / "exe";
  const auto has_exited = [&] {
    std::error_code error;
    return std::filesystem::read_symlink(program_link, error).empty();
  };
  ASSERT_FALSE(has_exited());
  harness.stage.reset();
  EXPECT_TRUE(harness.run_until(has_exited));
}

TEST(ProgramLauncher, KillsAndReapsADescendantWhoseParentHasExited) {
  for (const char* behavior : {"start_daemon", "exit_before_child"}) {
    SCOPED_TRACE(behavior);
    StageHarness harness(TEST_PROGRAM_DIRECTORY,
                         make_stage_offer("scripted", Source::audio, {{"behavior", behavior}}));
    harness.get_launcher().adopt_orphans();
    harness.stage->submit(Position{}, {});
    ASSERT_TRUE(harness.wait_for_results(1));
    const pid_t orphan_id = std::stoi(std::string(harness.results[0].payload.as_text()));
    ASSERT_EQ(kill(orphan_id, 0), 0);
    harness.stage.reset();
    EXPECT_TRUE(harness.run_until([&] { return kill(orphan_id, 0) != 0; }));
  }
}

TEST(ProgramLauncher, LeaseTakesTheSpareProgramUnlessThatHasExited) {
  const OfferLease offer = make_stage_offer("scripted", Source::audio, {{"behavior", "describe"}});
  StageHarness harness(TEST_PROGRAM_DIRECTORY, offer);
  const auto wait_for_spare_program = [&] {
    harness.stage.reset();
    EXPECT_TRUE(harness.run_until([] { return list_child_processes().size() <= 1; }));
    return harness.run_until([] { return list_child_processes().size() == 1; }) ? list_child_processes()[0]
                                                                                : 0;
  };
  harness.get_launcher().keep_spare_program("scripted");
  const pid_t first_spare = wait_for_spare_program();
  EXPECT_EQ(run_lease(harness, offer), first_spare);

  harness.stage.reset();
  ASSERT_TRUE(harness.run_until([&] { return kill(first_spare, 0) != 0; }));
  const pid_t second_spare = wait_for_spare_program();
  ASSERT_GT(second_spare, 0);
  kill(second_spare, SIGKILL);
  siginfo_t exit_information;
  waitid(P_PID, second_spare, &exit_information, WEXITED | WNOWAIT);
  const pid_t replacement = run_lease(harness, offer);
  EXPECT_GT(replacement, 0);
  EXPECT_NE(replacement, second_spare);
}

}  // namespace
}  // namespace tracksplit
