#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {
namespace {

class SlowDisksTest : public ControlPlaneTest {
 protected:
  /// Gives the first `slow_count` mergers of a channel a slow disk, and reports a stall of that channel.
  OpenResult report_stall(int merger_count, size_t slow_count) {
    start_cluster(merger_count);
    const ChannelId id = start_channel("news");
    simulation_.run_for(4s);
    slow_mergers_ = get_entry(id).replicas;
    slow_mergers_.resize(slow_count);
    for (const NodeId merger : slow_mergers_) get_node(merger).load.disk.sync_delay = 300ms;
    simulation_.run_for(600ms);
    std::optional<OpenResult> result;
    ingest_->directory->open_channel(make_request("news"), {.id = id, .is_only_stalled = true},
                                     [&](const OpenResult& reply) { result = reply; });
    EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 10s));
    return result.value();
  }

  std::vector<NodeId> slow_mergers_;
};

TEST_F(SlowDisksTest, StalledBroadcastLeavesTwoSlowDisks) {
  const OpenResult result = report_stall(5, 2);
  ASSERT_TRUE(std::holds_alternative<ChannelId>(result));
  for (const NodeId merger : get_entry(std::get<ChannelId>(result)).replicas)
    EXPECT_EQ(std::ranges::count(slow_mergers_, merger), 0);
}

TEST_F(SlowDisksTest, OneSlowDiskStartsNoSuccessor) {
  EXPECT_TRUE(std::holds_alternative<Error>(report_stall(5, 1)));
}

TEST_F(SlowDisksTest, SuccessorNeedsTwoFastDisks) {
  EXPECT_TRUE(std::holds_alternative<Error>(report_stall(3, 2)));
}

}  // namespace
}  // namespace tracksplit
