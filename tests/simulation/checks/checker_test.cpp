#include <gmock/gmock.h>

#include "adapters/stage/synthetic_payload.h"
#include "base/core/checksum.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "simulation/cluster/channel_checker.h"

namespace tracksplit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ChannelId channel{1};
constexpr ChannelId generation{2};
constexpr NodeId first_node{1};
constexpr NodeId second_node{2};

/// A correct history of three bundles, in which every stage fell back. Each test adds one defect.
class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    spdlog::set_level(spdlog::level::off);
    for (uint64_t sequence = 0; sequence < 3; ++sequence) {
      const OutputUnit frame = publish_unit(Source::video, sequence);
      const OutputUnit packet = publish_unit(Source::audio, sequence);
      OutputUnit caption = packet;
      caption.unit.payload = {};
      caption.unit.checksum = 0;
      bundles.push_back({sequence, {{packet}, {caption}}, {{frame}}});
    }
  }

  OutputUnit publish_unit(Source source, uint64_t sequence) {
    Unit unit{.source = source,
              .sequence = sequence,
              .timestamp = SourceTime(50ms * sequence),
              .payload = generate_payload(sequence, 16)};
    if (source == Source::video && sequence == 0) unit.flags = unit_flags::keyframe;
    unit.checksum = compute_checksum(unit.payload);
    checker.record_published_unit(unit);
    replicate_record(UnitRecord{Position{sequence}, unit});
    for (size_t track = 0; track < config.tracks.size(); ++track) {
      if (config.tracks[track].source != source) continue;
      replicate_record(DecisionRecord{.track = static_cast<TrackIndex>(track),
                                      .fallback_reason = FallbackReason::deadline,
                                      .position = Position{sequence}});
    }
    checker.record_outcome(channel, unit, UnitOutcome::acknowledged);
    unit.flags |= unit_flags::fallback;
    OutputUnit output{.unit = unit, .fallback_reason = FallbackReason::deadline};
    output.epochs.resize(source == Source::video ? 1 : 2);
    return output;
  }
  void replicate_record(const Record& record) {
    ++last_index;
    for (const NodeId node : {first_node, second_node})
      log.record_synced_entry(node, channel, last_index, {Term{1}, record});
  }
  /// Shows the bundles to a new viewer, and returns the kinds of all violations so far.
  std::set<std::string> watch(ChannelId incarnation = channel, bool is_recording = true) {
    ViewerHistory viewer{
        .is_recording = is_recording, .incarnation = incarnation, .announced_losses = announced_losses};
    for (const Bundle& bundle : bundles) checker.record_bundle(viewer, bundle);
    checker.check_completeness(viewer, true);
    std::set<std::string> kinds;
    for (const Violation& violation : violations.get_all()) kinds.insert(violation.kind);
    return kinds;
  }
  /// A lossy takeover starts `generation`, which shares the first `bundle_count` bundles.
  void cut_log(BundleIndex bundle_count) {
    log.record_takeover(channel, make_first_term(1), Term{1}, {.cut = {generation, {bundle_count}}});
  }
  /// Removes the second packet from the output, and names it in a LossRecord.
  LostRange lose_packet(const std::optional<std::string>& holder) {
    const LostRange range{Source::audio, SourceTime(50ms), SourceTime(100ms)};
    checker.record_loss(channel, range, [&](UnitKey) { return holder; });
    bundles[1].audio = {};
    return range;
  }

  const ChannelConfig config =
      expand_request({.name = "news", .languages = {"es"}, .rates = {{50ms, 100}, {50ms, 16}}},
                     {make_synthetic_pipeline()}, 60s);
  Violations violations;
  LogChecker log{violations};
  ChannelChecker checker{config, log, violations};
  LogIndex last_index{};
  std::vector<Bundle> bundles;
  std::vector<LostRange> announced_losses;
};

TEST_F(CheckerTest, AcceptsTheCorrectHistory) { EXPECT_THAT(watch(), IsEmpty()); }

TEST_F(CheckerTest, ReportsAMissingUnit) {
  bundles[1].audio.packets.clear();
  EXPECT_THAT(watch(), ElementsAre("missing_unit"));
}

TEST_F(CheckerTest, ReportsAMissingUnitEvenIfAllItsDisksAreLost) {
  const EntryId surviving_end{Term{1}, last_index};
  publish_unit(Source::video, 3);
  log.record_disk_loss(channel, surviving_end);
  EXPECT_THAT(watch(), ElementsAre("missing_unit"));
}

TEST_F(CheckerTest, ReportsACaptionThatALiveViewerSkips) {
  bundles[1].audio.captions.clear();
  EXPECT_THAT(watch(channel, false), ElementsAre("skipped_unit"));
}

TEST_F(CheckerTest, AllowsOnlyTheUnitsOfAnAnnouncedLossToBeMissing) {
  announced_losses = {lose_packet(std::nullopt)};
  ASSERT_THAT(watch(), IsEmpty());
  publish_unit(Source::audio, 3);
  EXPECT_THAT(watch(), ElementsAre("missing_unit"));
}

TEST_F(CheckerTest, ReportsALossThatTheViewerIsNotTold) {
  lose_packet(std::nullopt);
  EXPECT_THAT(watch(), ElementsAre("unannounced_loss"));
}

TEST_F(CheckerTest, ReportsTheLossOfAUnitThatAReachableNodeHolds) {
  announced_losses = {lose_packet("ingest0")};
  EXPECT_THAT(watch(), ElementsAre("needless_loss"));
}

TEST_F(CheckerTest, AllowsNothingIfASurvivingDiskHasTheWholeLog) {
  log.record_disk_loss(channel, {Term{1}, last_index});
  bundles[1].audio.packets.clear();
  EXPECT_THAT(watch(), ElementsAre("missing_unit"));
}

TEST_F(CheckerTest, ReportsADuplicateUnit) {
  bundles[2].audio.captions.insert(bundles[2].audio.captions.begin(), bundles[1].audio.captions[0]);
  EXPECT_THAT(watch(), ElementsAre("duplicate_unit", "timestamp_regression"));
}

TEST_F(CheckerTest, ReportsADeliveredUnitThatWasRejected) {
  checker.record_outcome(channel, bundles[1].audio.packets[0].unit, UnitOutcome::rejected);
  EXPECT_THAT(watch(), ElementsAre("rejected_unit_delivered"));
}

TEST_F(CheckerTest, ReportsSkew) {
  bundles[1].audio.packets.push_back(bundles[2].audio.packets[0]);
  bundles[2].audio.packets.clear();
  EXPECT_THAT(watch(), ElementsAre("skew"));
}

TEST_F(CheckerTest, ReportsAShiftedTimestamp) {
  bundles[1].audio.packets[0].unit.timestamp += 1us;
  EXPECT_THAT(watch(), ElementsAre("inconsistent_offset"));
}

TEST_F(CheckerTest, ReportsAWrongPayload) {
  bundles[1].audio.packets[0].unit.payload = bundles[0].audio.packets[0].unit.payload;
  EXPECT_THAT(watch(), ElementsAre("wrong_content"));
}

TEST_F(CheckerTest, ReportsAnUnmarkedFallback) {
  bundles[1].video.frames[0].unit.flags = 0;
  EXPECT_THAT(watch(), ElementsAre("unmarked_fallback"));
}

TEST_F(CheckerTest, ReportsAFrameWithoutReferences) {
  bundles[0].video.frames[0].unit.flags = unit_flags::fallback;
  EXPECT_THAT(watch(), ElementsAre("undecodable_frame"));
}

TEST_F(CheckerTest, ReportsTwoVersionsOfABundle) {
  ASSERT_THAT(watch(), IsEmpty());
  bundles[1].audio.packets[0].fallback_reason = FallbackReason::no_processor;
  EXPECT_THAT(watch(), ElementsAre("divergent_history"));
}

TEST_F(CheckerTest, ReportsADecreasingEpochAndAnOutputThatIsInNoLog) {
  bundles[1].audio.packets[0].epochs[0] = {Term{1}, 2};
  bundles[2].audio.packets[0].epochs[0] = {Term{1}, 1};
  EXPECT_THAT(watch(), testing::AllOf(Contains("epoch_regression"), Contains("uncommitted_output")));
}

TEST_F(CheckerTest, ReportsAnAcknowledgementFromOneDisk) {
  const Unit unit{.sequence = 3};
  checker.record_published_unit(unit);
  ++last_index;
  for (int count = 0; count < 2; ++count)
    log.record_synced_entry(first_node, channel, last_index, {Term{1}, UnitRecord{Position{3}, unit}});
  checker.record_outcome(channel, unit, UnitOutcome::acknowledged);
  EXPECT_THAT(watch(), Contains("under_replicated_ack"));
}

TEST_F(CheckerTest, OneDiskIsNeverDurable) {
  const Unit unit{.sequence = 3};
  log.record_disk_loss(channel, {});
  log.record_synced_entry(first_node, channel, ++last_index, {Term{2}, UnitRecord{Position{3}, unit}});
  log.record_synced_entry(first_node, channel, ++last_index,
                          {Term{2}, DecisionRecord{.position = Position{3}}});
  EXPECT_FALSE(log.is_decision_durable(channel, video_track, unit, {}));
}

TEST_F(CheckerTest, ReportsTwoVersionsOfABundleAfterTwoErasedDisks) {
  ASSERT_THAT(watch(), IsEmpty());
  log.record_disk_loss(channel, {});
  bundles[1].audio.packets[0].fallback_reason = FallbackReason::no_processor;
  EXPECT_THAT(watch(), ElementsAre("divergent_history"));
}

TEST_F(CheckerTest, AllowsTwoVersionsOnlyBeyondTheSharedLength) {
  ASSERT_THAT(watch(), IsEmpty());
  cut_log(2);
  bundles[2].audio.packets[0].fallback_reason = FallbackReason::no_processor;
  ASSERT_THAT(watch(generation), IsEmpty());
  bundles[1].audio.packets[0].fallback_reason = FallbackReason::no_processor;
  EXPECT_THAT(watch(generation), ElementsAre("divergent_history"));
}

TEST_F(CheckerTest, ReportsASpliceThatRepeatsAUnitOrLacksTheReferences) {
  cut_log(1);
  ViewerHistory viewer{.incarnation = channel};
  for (const size_t index : {0, 1}) checker.record_bundle(viewer, bundles[index]);
  checker.record_acceptance(viewer, generation);
  checker.record_bundle(viewer, bundles[1]);
  EXPECT_THAT(watch(), ElementsAre("duplicate_unit", "timestamp_regression", "undecodable_frame"));
}

TEST_F(CheckerTest, ReportsAViewerThatReturnsToAnEarlierGeneration) {
  cut_log(1);
  ViewerHistory viewer{.incarnation = generation};
  checker.record_acceptance(viewer, channel);
  EXPECT_THAT(watch(), ElementsAre("epoch_regression"));
}

TEST_F(CheckerTest, ReportsTwoLogsInOneTerm) {
  log.record_synced_entry(NodeId{3}, channel, LogIndex{1}, {Term{1}, EndRecord{}});
  EXPECT_THAT(watch(), ElementsAre("divergent_log"));
}

TEST_F(CheckerTest, ReportsADecisionUnderAReplacedEpoch) {
  replicate_record(GrantRecord{.epoch = {Term{1}, 1}});
  replicate_record(GrantRecord{.epoch = {Term{1}, 2}});
  replicate_record(DecisionRecord{.position = Position{3}, .epoch = {Term{1}, 1}});
  EXPECT_THAT(watch(), ElementsAre("stale_epoch"));
}

}  // namespace
}  // namespace tracksplit
