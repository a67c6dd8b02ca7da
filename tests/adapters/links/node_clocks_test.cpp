#include "adapters/links/node_clocks.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace tracksplit {
namespace {

class NodeClocksTest : public testing::Test {
 protected:
  /// Sends a reading of the ingest's clock, which takes `latency` to arrive.
  void measure_clock(Duration latency) {
    const ClockReading reading = ingest.read_own_clock();
    simulation.run_for(latency);
    merger.add_measurement(reading);
  }
  /// Returns how much later than it was the merger takes a stamp of this moment to be, after `age`.
  Duration compute_error(Duration age) {
    const ClockReading stamp = ingest.read_own_clock();
    const Instant stamp_time = merger_host.now();
    simulation.run_for(age);
    return merger.convert_to_local_time(stamp, merger_host.now()) - stamp_time;
  }

  Simulation simulation;
  SimulatedRuntime& ingest_host = simulation.add_host("ingest");
  SimulatedRuntime& merger_host = simulation.add_host("merger");
  NodeClocks ingest{ingest_host};
  NodeClocks merger{merger_host};
};

TEST_F(NodeClocksTest, ErrorIsTheLowestLatency) {
  for (const Duration latency : {80ms, 10ms, 200ms}) measure_clock(latency);
  const Duration error = compute_error(1s);
  EXPECT_GE(error, 10ms);
  EXPECT_LT(error, 12ms);
}

TEST_F(NodeClocksTest, UnmeasuredClockCountsFromTheReceipt) { EXPECT_EQ(compute_error(3s), 3s); }

TEST_F(NodeClocksTest, StampWithoutAClockCountsFromTheReceipt) {
  measure_clock(1ms);
  EXPECT_EQ(merger.convert_to_local_time({}, merger_host.now()), merger_host.now());
}

TEST_F(NodeClocksTest, SteppedClockCountsFromTheReceiptUntilItIsMeasured) {
  for (const Duration step : {-1h, 2h}) {
    measure_clock(1ms);
    ingest_host.step_wall_clock(step);
    EXPECT_EQ(compute_error(3s), 3s);
    measure_clock(1ms);
    EXPECT_LT(compute_error(3s), 5ms);
  }
}

TEST_F(NodeClocksTest, StepOfTheReceiversClockChangesNothing) {
  measure_clock(1ms);
  merger_host.step_wall_clock(1h);
  EXPECT_NEAR(compute_error(1s) / 1ms, 2, 1);
}

TEST_F(NodeClocksTest, OwnReadingsAreTheWallClock) {
  ingest_host.step_wall_clock(5min);
  EXPECT_EQ(ingest.read_own_clock().unix_time, ingest_host.read_clocks().unix_time);
}

TEST_F(NodeClocksTest, OffsetOutlastsAStalledLink) {
  // It takes a whole window to show that the clock does not drift.
  measure_clock(1ms);
  simulation.run_for(NodeClocks::measurement_window);
  measure_clock(1ms);
  measure_clock(20s);
  EXPECT_LT(compute_error(1s), 25ms);
}

TEST_F(NodeClocksTest, RelayedReadingsAddOnlyTheirLatency) {
  NodeClocks survivor(simulation.add_host("survivor"));
  survivor.add_measurement(ingest.read_own_clock());
  simulation.run_for(2s);
  EXPECT_TRUE(survivor.list_readings(1s).empty());
  const std::vector<ClockReading> readings = survivor.list_readings(3s);
  simulation.run_for(10ms);
  for (const ClockReading& reading : readings) merger.add_bound(reading, merger_host.now());
  EXPECT_NEAR(compute_error(1s) / 1ms, 13, 1);
}

TEST_F(NodeClocksTest, NoStampIsEarlyWhileASlowClockIsNotMeasured) {
  NodeClocks slow(simulation.add_host("slow", {.clock_drift_ppm = -900}));
  merger.add_measurement(slow.read_own_clock());
  simulation.run_for(10min);
  const ClockReading stamp = slow.read_own_clock();
  const Instant stamp_time = merger_host.now();
  simulation.run_for(10s);
  EXPECT_GE(merger.convert_to_local_time(stamp, merger_host.now()), stamp_time);
}

TEST_F(NodeClocksTest, OffsetFollowsAMeasuredDriftThroughAnOutage) {
  NodeClocks slow(simulation.add_host("slow", {.clock_drift_ppm = -50'000}));
  for (int count = 0; count < 10; ++count) {
    merger.add_measurement(slow.read_own_clock());
    simulation.run_for(500ms);
  }
  simulation.run_for(10s);
  const ClockReading stamp = slow.read_own_clock();
  const Instant stamp_time = merger_host.now();
  simulation.run_for(100ms);
  EXPECT_NEAR((merger.convert_to_local_time(stamp, merger_host.now()) - stamp_time) / 1ms, 5, 5);
}

TEST_F(NodeClocksTest, RelayedReadingFromAnOlderMeasurementDoesNotLowerTheOffset) {
  NodeClocks slow(simulation.add_host("slow", {.clock_drift_ppm = -50'000}));
  NodeClocks relay(simulation.add_host("relay"));
  relay.add_measurement(slow.read_own_clock());
  for (int count = 0; count < 60; ++count) {
    merger.add_measurement(slow.read_own_clock());
    simulation.run_for(500ms);
  }
  const ClockReading stamp = slow.read_own_clock();
  const Instant stamp_time = merger_host.now();
  simulation.run_for(5s);
  for (const ClockReading& reading : relay.list_readings(1min)) merger.add_bound(reading, merger_host.now());
  EXPECT_GE(merger.convert_to_local_time(stamp, merger_host.now()), stamp_time);
}

TEST_F(NodeClocksTest, FirstMeasurementTakesPrecedenceOverRelayedReadings) {
  NodeClocks slow(simulation.add_host("slow", {.clock_drift_ppm = -50'000}));
  NodeClocks relay(simulation.add_host("relay"));
  relay.add_measurement(slow.read_own_clock());
  simulation.run_for(5s);
  const auto relay_readings = [&] {
    for (const ClockReading& reading : relay.list_readings(1min))
      merger.add_bound(reading, merger_host.now());
  };
  relay_readings();
  const ClockReading stamp = slow.read_own_clock();
  merger.add_measurement(stamp);
  relay_readings();
  EXPECT_EQ(merger.convert_to_local_time(stamp, merger_host.now()), merger_host.now());
}

TEST_F(NodeClocksTest, BriefMeasurementOfADriftingClockDoesNotOutlastAGap) {
  NodeClocks slow(simulation.add_host("slow", {.clock_drift_ppm = -50'000}));
  merger.add_measurement(slow.read_own_clock());
  simulation.run_for(5s);
  const ClockReading stamp = slow.read_own_clock();
  merger.add_measurement(stamp);
  EXPECT_EQ(merger.convert_to_local_time(stamp, merger_host.now()), merger_host.now());
}

TEST_F(NodeClocksTest, NumberOfClocksIsBounded) {
  for (uint64_t id = 1; id <= NodeClocks::max_clock_count + 10; ++id) merger.add_measurement({ClockId{id}});
  EXPECT_EQ(merger.list_readings(1s).size(), NodeClocks::max_clock_count);
}

}  // namespace
}  // namespace tracksplit
