#pragma once

#include <gmock/gmock.h>

#include <sys/wait.h>
#include <csignal>

#include "app/launcher/probe_cluster.h"
#include "app/launcher/temporary_directory.h"
#include "base/process/process_group.h"

namespace tracksplit {

/// One run of a program.
class Command {
 public:
  explicit Command(std::vector<std::string> arguments, std::vector<std::string> environment = {},
                   const std::string& program = get_built_program("tracksplit")) {
    arguments.insert(arguments.begin(), program);
    processes_.emplace(
        ProcessOptions{std::move(arguments), std::move(environment), directory_.get_path() / "output"});
  }

  ProcessGroup& get_processes() { return *processes_; }
  /// Standard output and standard error.
  std::string get_output() const { return read_text_file(directory_.get_path() / "output"); }

  /// Returns the exit status, or -1 after a signal or a timeout.
  int wait_for_exit() {
    if (!wait_until([&] { return processes_->poll_exit().has_value(); }, 120s)) return -1;
    const int status = *processes_->poll_exit();
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  testing::AssertionResult wait_for_output(const std::string& text) {
    const auto has_text = [&] { return get_output().find(text) != std::string::npos; };
    wait_until([&] { return has_text() || processes_->poll_exit(); }, 120s);
    if (has_text()) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "expected \"" << text << "\" in:\n" << get_output();
  }

 private:
  TemporaryDirectory directory_;
  std::optional<ProcessGroup> processes_;
};

inline void expect_failure(const std::vector<std::string>& arguments, int expected_status,
                           const std::string& expected_text,
                           const std::vector<std::string>& environment = {}) {
  Command command(arguments, environment);
  EXPECT_EQ(command.wait_for_exit(), expected_status) << command.get_output();
  EXPECT_THAT(command.get_output(), testing::HasSubstr(expected_text));
}

/// Runs `script` in bash with the program as $0, and expects `expected_status`. Returns the output.
inline std::string run_shell(const std::string& script, int expected_status) {
  Command command({"-o", "pipefail", "-c", script, get_built_program("tracksplit")}, {}, "/bin/bash");
  EXPECT_EQ(command.wait_for_exit(), expected_status) << script << '\n' << command.get_output();
  return command.get_output();
}

/// Returns the output.
inline std::string expect_success(const std::vector<std::string>& arguments,
                                  const std::vector<std::string>& environment = {}) {
  Command command(arguments, environment);
  EXPECT_EQ(command.wait_for_exit(), 0) << command.get_output();
  return command.get_output();
}

/// Expects all four languages in the output of `watch --json`, in sync.
inline void expect_four_outputs(const std::string& watch_output) {
  std::map<std::string, int> frame_counts;
  std::istringstream lines(watch_output);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with('{')) continue;
    const auto report = nlohmann::json::parse(line);
    frame_counts[report.at("language")] += report.at("frame_count").get<int>();
    EXPECT_LE(report.at("skew_ms"), 40);
  }
  for (const char* language : {"es", "fr", "de", "ja"}) EXPECT_GT(frame_counts[language], 0) << watch_output;
}

/// Ends `publisher` once `viewer`, a `watch --json`, shows every language, and checks what it showed.
inline void expect_watched_until_interrupt(Command& publisher, Command& viewer) {
  for (const std::string language : {"es", "fr", "de", "ja"})
    ASSERT_TRUE(viewer.wait_for_output("\"language\":\"" + language));
  publisher.get_processes().signal_leader(SIGINT);
  EXPECT_EQ(publisher.wait_for_exit(), 0) << publisher.get_output();
  EXPECT_EQ(viewer.wait_for_exit(), 0) << viewer.get_output();
  expect_four_outputs(viewer.get_output());
}

}  // namespace tracksplit
