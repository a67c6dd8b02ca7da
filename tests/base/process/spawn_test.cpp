#include "base/process/spawn.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <fstream>
#include "base/net/socket.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

/// Runs a program to its end and returns its standard output.
std::string read_output(SpawnOptions options) {
  // Without MFD_CLOEXEC, so that only spawn_process closes it in the child.
  const UniqueDescriptor output(memfd_create("output", 0));
  options.standard_output = output.get();
  options.arguments.front() = find_program(options.arguments.front());
  int status = -1;
  waitpid(spawn_process(options), &status, 0);
  EXPECT_EQ(status, 0);
  return (std::ostringstream() << std::ifstream("/proc/self/fd/" + std::to_string(output.get())).rdbuf())
      .str();
}

TEST(SpawnProcess, ChildInheritsOnlyStandardStreams) {
  const UniqueDescriptor inheritable(dup(STDERR_FILENO));
  // Descriptor 3 is the directory that ls reads.
  EXPECT_EQ(read_output({.arguments = {"ls", "/proc/self/fd"}, .standard_input = inheritable.get()}),
            "0\n1\n2\n3\n");
}

TEST(SpawnProcess, ReplacesAndAddsEnvironmentEntries) {
  EXPECT_EQ(read_output({.arguments = {"printenv", "PATH", "ADDED"}, .environment = {"PATH=a", "ADDED=b"}}),
            "a\nb\n");
}

TEST(SpawnProcess, BlocksOnlyRequestedSignals) {
  EXPECT_THAT(read_output({.arguments = {"cat", "/proc/self/status"}, .blocked_signals = {SIGTERM}}),
              HasSubstr("SigBlk:\t0000000000004000"));
}

TEST(SpawnProcess, ReportsMissingProgramAndLeavesNoChild) {
  EXPECT_THAT(
      [] { spawn_process({.arguments = {"/nonexistent"}}); },
      testing::ThrowsMessage<std::system_error>(HasSubstr("cannot start /nonexistent: No such file")));
  EXPECT_EQ(waitpid(-1, nullptr, WNOHANG), -1);
}

}  // namespace
}  // namespace tracksplit
