#include <fstream>

#include "cluster/command.h"

namespace tracksplit {
namespace {

void flip_bit(const std::filesystem::path& path) {
  constexpr std::streamoff offset = 14;
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int value = file.seekg(offset).get();
  ASSERT_TRUE(file.seekp(offset).put(static_cast<char>(value ^ 1)).flush()) << path;
}

TEST(DirectoryCacheTest, MergerStartsWhileOneCopyIsIntact) {
  Cluster cluster({.executable = get_built_program("tracksplit"),
                   .node_counts = {{Role::coordinator, 1}, {Role::merger, 1}}});
  ASSERT_TRUE(cluster.wait_until_ready());
  const NodeInfo merger = cluster.get_nodes(Role::merger).front();
  const std::filesystem::path cache_path = merger.data_directory / "directory_cache";
  const std::filesystem::path backup_path = merger.data_directory / "directory_cache_backup";
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(backup_path); }, 120s));
  cluster.kill_nodes({merger.name});
  flip_bit(cache_path);
  cluster.start_node(merger.name);
  ASSERT_TRUE(cluster.wait_until_ready());

  cluster.kill_nodes({merger.name});
  std::ofstream(cache_path) << "damaged";
  flip_bit(backup_path);
  cluster.start_node(merger.name);
  ASSERT_TRUE(wait_until([&] { return cluster.get_node(merger.name).state == ProcessState::stopped; }, 120s));
  EXPECT_THAT(cluster.take_unexpected_exits(),
              testing::ElementsAre(testing::HasSubstr(backup_path.string())));
}

}  // namespace
}  // namespace tracksplit
