// Each file in scripts/ alternates commands of ScriptedChannel ("> ") with their expected effects. To write
// or update one, run this test with REWRITE_SCRIPTS=1 and review the difference.

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "channel/lease/scripted_channel.h"

namespace tracksplit {
namespace {

class LeaseScriptTest : public testing::TestWithParam<std::filesystem::path> {};

TEST_P(LeaseScriptTest, HasTheExpectedEffects) {
  ScriptedChannel channel;
  std::string expected;
  std::string actual;
  std::ifstream file(GetParam());
  for (std::string line; std::getline(file, line);) {
    expected += line + '\n';
    if (line.empty() || line.starts_with('#') || line.starts_with("> ")) actual += line + '\n';
    if (line.starts_with("> ")) actual += channel.run_command(line.substr(2));
  }
  if (std::getenv("REWRITE_SCRIPTS") != nullptr) std::ofstream(GetParam()) << actual;
  EXPECT_EQ(actual, expected);
}

INSTANTIATE_TEST_SUITE_P(Scripts, LeaseScriptTest,
                         testing::ValuesIn(std::vector<std::filesystem::path>(
                             std::filesystem::directory_iterator(SCRIPT_DIRECTORY), {})),
                         [](const auto& script) { return script.param.stem().string(); });

}  // namespace
}  // namespace tracksplit
