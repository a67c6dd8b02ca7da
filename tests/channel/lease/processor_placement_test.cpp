#include "channel/lease/processor_placement.h"

#include <gmock/gmock.h>

namespace tracksplit {
namespace {

constexpr uint64_t lane_microcores = 600'000;

/// Processors of two cores.
class ProcessorPlacementTest : public testing::Test {
 protected:
  /// The returned handle stands for a lease of this merger.
  ProcessorHandle add_processor(const ProcessorLoad& load) {
    const auto id = static_cast<NodeId>(placement.get_processors().size() + 1);
    return placement.get_processors()[id] = std::make_shared<ProcessorView>(
               ProcessorView{.health = ProcessorHealth::responsive,
                             .load = load,
                             .is_in_window = true,
                             .entry = {.id = id, .capacity_microcores = 2'000'000}});
  }
  ProcessorHandle add_lanes(uint32_t lane_count, uint64_t unreserved_microcores = 0) {
    return add_processor({.reserved = {lane_count * lane_microcores, lane_count},
                          .unreserved_microcores = unreserved_microcores});
  }
  bool should_shed(const ProcessorHandle& processor, double rounding) {
    placement.update_move_budget(1, rounding, now);
    return placement.should_shed(*processor);
  }

  const Instant now{1h};
  const PlacementRequest lane{.cost_microcores = lane_microcores};
  ProcessorPlacement placement;
};

TEST_F(ProcessorPlacementTest, ReplaysTakeIdleProcessorsRoundRobin) {
  for (const uint32_t track_count : {1, 10, 20})
    add_processor({.reserved = {track_count * uint64_t{1000}, track_count}});
  add_lanes(2);
  std::map<NodeId, int> counts;
  for (uint64_t key = 0; key < 6; ++key) {
    const PlacementRequest request{.cost_microcores = 1000, .spreading_key = key, .has_replay = true};
    ++counts[placement.choose_processor(request, now)->entry.id];
  }
  EXPECT_EQ(counts, (std::map<NodeId, int>{{NodeId{1}, 2}, {NodeId{2}, 2}, {NodeId{3}, 2}}));
}

TEST_F(ProcessorPlacementTest, PoolIsNotExhaustedWithinTheConnectTimeout) {
  const ProcessorHandle processor = add_lanes(0);
  processor->health = ProcessorHealth::disconnected;
  processor->dial_time = now;
  placement.set_covers_pool(true);
  EXPECT_FALSE(placement.is_exhaustion_certain(now + 1999ms, 2s));
  EXPECT_TRUE(placement.is_exhaustion_certain(now + 2s, 2s));
}

TEST_F(ProcessorPlacementTest, OwnZoneWinsWhileItsProcessorIsIdle) {
  struct Case {
    uint64_t local_microcores;
    uint64_t remote_microcores;
    Reservation reservation;
    bool has_replay;
    bool is_local;
  };
  for (const Case& item : {Case{900'000, 100'000, Reservation::planned, false, true},
                           Case{1'100'000, 1'050'000, Reservation::planned, false, false},
                           Case{900'000, 100'000, Reservation::failover, false, true},
                           Case{900'000, 100'000, Reservation::duplicate, false, true},
                           Case{1'000'000, 100'000, Reservation::failover, true, false}}) {
    placement.get_processors().clear();
    add_processor({.reserved = {item.remote_microcores, 10}});
    add_processor({.reserved = {item.local_microcores, 10}})->is_in_own_zone = true;
    const ProcessorHandle chosen = placement.choose_processor(
        {.cost_microcores = 1000, .reservation = item.reservation, .has_replay = item.has_replay}, now);
    EXPECT_EQ(chosen->is_in_own_zone, item.is_local) << item.local_microcores;
  }
}

TEST_F(ProcessorPlacementTest, LanguagesShareTheZonesProcessorsUnlessThereIsOnlyOne) {
  const auto place_languages = [this] {
    std::vector<NodeId> chosen;
    chosen.reserve(4);
    for (int count = 0; count < 4; ++count)
      chosen.push_back(
          placement.choose_processor({.cost_microcores = 1000, .avoided = chosen, .is_language = true}, now)
              ->entry.id);
    return chosen;
  };
  for (int count = 0; count < 4; ++count) add_lanes(0);
  placement.find_processor(NodeId{1})->is_in_own_zone = true;
  EXPECT_THAT(place_languages(), testing::UnorderedElementsAre(NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}));
  placement.find_processor(NodeId{2})->is_in_own_zone = true;
  EXPECT_THAT(place_languages(), testing::UnorderedElementsAre(NodeId{1}, NodeId{1}, NodeId{2}, NodeId{2}));
}

TEST_F(ProcessorPlacementTest, LeaseReturnsToTheZoneAfterADelayIfThatHasIdleCapacity) {
  const PlacementRequest request{.cost_microcores = 1000, .reservation = Reservation::optional_move};
  const ProcessorHandle remote = add_processor({.reserved = {10'000, 10}});
  const ProcessorHandle local = add_processor({.reserved = {900'000, 100}});
  local->is_in_own_zone = true;
  EXPECT_FALSE(should_shed(remote, 0));
  local->load->reserved.microcores = 700'000;
  ProcessorPlacement::delay_return(*remote, now - 29s);
  EXPECT_FALSE(should_shed(remote, 0));
  ProcessorPlacement::delay_return(*remote, now - 30s);
  ASSERT_TRUE(should_shed(remote, 0));
  EXPECT_EQ(placement.choose_move_target(*remote, request, now), local);
  EXPECT_FALSE(should_shed(local, 0.99));
}

TEST_F(ProcessorPlacementTest, SmallImbalanceOfIdleProcessorsMovesNothing) {
  const ProcessorHandle source = add_processor({.reserved = {160'000, 160}});
  add_processor({.reserved = {100'000, 100}});
  EXPECT_FALSE(should_shed(source, 0.99));
}

TEST_F(ProcessorPlacementTest, MeasuredLoadOfAnIdleProcessorMovesNothing) {
  const ProcessorHandle noisy = add_processor({.reserved = {30'000, 20}, .unreserved_microcores = 200'000});
  const ProcessorHandle quiet = add_processor({.reserved = {30'000, 20}});
  EXPECT_FALSE(should_shed(noisy, 0.99));
}

TEST_F(ProcessorPlacementTest, MovesInProgressCountAsComplete) {
  const ProcessorHandle source = add_processor({.reserved = {30'000, 30}});
  const ProcessorHandle target = add_processor({.reserved = {15'000, 15}});
  EXPECT_TRUE(should_shed(source, 0.99));
  source->load->leaving = {15'000, 15};
  EXPECT_FALSE(should_shed(source, 0.99));
}

TEST_F(ProcessorPlacementTest, SaturatedProcessorShedsOnlyToOneThatKeepsUp) {
  const ProcessorHandle saturated = add_lanes(3, 200'000);
  add_lanes(2, 150'000);
  ASSERT_TRUE(should_shed(saturated, 0));
  EXPECT_EQ(placement.choose_move_target(*saturated, lane, now), nullptr);
  const ProcessorHandle fast = add_lanes(2, 30'000);
  EXPECT_EQ(placement.choose_move_target(*saturated, lane, now), fast);
}

TEST_F(ProcessorPlacementTest, QueueingLaneMovesToAProcessorWithFewerLanesAndNoBacklog) {
  const ProcessorHandle holder = add_lanes(2);
  const ProcessorHandle other = add_lanes(2);
  EXPECT_EQ(placement.choose_backlog_move_target(*holder, lane, 0ms, now), nullptr);
  holder->load->reserved = {3 * lane_microcores, 3};
  other->load->is_saturated = true;
  EXPECT_EQ(placement.choose_backlog_move_target(*holder, lane, 0ms, now), nullptr);
  other->load->is_saturated = false;
  other->last_saturation_time = now - 50ms;
  EXPECT_EQ(placement.choose_backlog_move_target(*holder, lane, 100ms, now), nullptr);
  EXPECT_EQ(placement.choose_backlog_move_target(*holder, lane, 0ms, now), other);
}

}  // namespace
}  // namespace tracksplit
