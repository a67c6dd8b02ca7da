// Each file in scripts/ holds comments, commands of ReplicaGroup, and the indented output of each command.
// With TRACKSPLIT_REWRITE_SCRIPTS=1 the tests replace that output, for review.

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "channel/replication/replica_group.h"

namespace tracksplit {
namespace {

std::set<std::string> list_scripts() {
  std::set<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(REPLICA_SCRIPT_DIRECTORY))
    names.insert(file.path().stem());
  return names;
}

class ReplicaTest : public testing::TestWithParam<std::string> {};

TEST_P(ReplicaTest, FollowsScript) {
  const auto path = std::filesystem::path(REPLICA_SCRIPT_DIRECTORY) / (GetParam() + ".txt");
  std::ifstream script(path);
  ReplicaGroup group;
  std::string expected;
  std::string actual;
  for (std::string line; std::getline(script, line);) {
    expected += line + '\n';
    if (line.starts_with(' ')) continue;
    actual += line + '\n';
    if (line.empty() || line.starts_with('#')) continue;
    std::istringstream output(group.run_command(line));
    while (std::getline(output, line)) actual += "  " + line + '\n';
  }
  ASSERT_FALSE(expected.empty());
  if (std::getenv("TRACKSPLIT_REWRITE_SCRIPTS") != nullptr) std::ofstream(path) << actual;
  EXPECT_EQ(actual, expected);
}

INSTANTIATE_TEST_SUITE_P(Scripts, ReplicaTest, testing::ValuesIn(list_scripts()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace tracksplit
