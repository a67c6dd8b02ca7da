#include "base/core/usable_cores.h"

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>
#include <map>

#include "app/launcher/temporary_directory.h"

namespace tracksplit {
namespace {

double read_limit(const std::string& membership, const std::map<std::string, std::string>& files) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  std::ofstream(root / "membership") << membership;
  for (const auto& [name, content] : files) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << content << '\n';
  }
  return read_cgroup_cpu_limit(root / "membership", root);
}

TEST(UsableCoresTest, LowestLimitAmongTheAncestorsApplies) {
  EXPECT_EQ(read_limit("0::/pods/pod:1/node\n", {{"pods/cpu.max", "800000 100000"},
                                                 {"pods/pod:1/cpu.max", "75000 50000"},
                                                 {"pods/pod:1/node/cpu.max", "max 100000"},
                                                 {"pods/other/cpu.max", "1000 100000"}}),
            1.5);
  EXPECT_EQ(read_limit("0::/\n", {{"cpu.max", "50000 100000"}}), 0.5);
}

TEST(UsableCoresTest, Version1ContainerHasItsCgroupAtTheMountPoint) {
  EXPECT_EQ(
      read_limit("3:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/\n",
                 {{"cpu,cpuacct/cpu.cfs_quota_us", "200000"}, {"cpu,cpuacct/cpu.cfs_period_us", "100000"}}),
      2);
}

TEST(UsableCoresTest, NoQuotaIsNoLimit) {
  EXPECT_TRUE(std::isinf(read_limit("", {})));
  EXPECT_TRUE(std::isinf(
      read_limit("1:cpu:/\n", {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}})));
}

}  // namespace
}  // namespace tracksplit
