// Each violation kind is reported for a history with that defect. log_audit_test.cpp covers
// under_replicated_ack, and continuity_test.cpp stalls and ends.

#include "bench/verified_run.h"

namespace tracksplit::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

/// Every stage is processed, then falls back for ten units, then is processed under a new epoch.
Epoch get_failover_epoch(Stage stage, uint64_t sequence) {
  const uint64_t first_fallback = 70 + 5 * to_integer(stage);
  if (sequence < first_fallback) return {Term{1}, 1};
  return sequence < first_fallback + 10 ? Epoch{} : Epoch{Term{2}, 1};
}

Epoch get_handover_epoch(Stage, uint64_t sequence) { return {Term{1}, sequence < 70 ? 1U : 2U}; }

void renumber_bundles(std::vector<Bundle>& bundles) {
  for (size_t index = 0; index < bundles.size(); ++index) bundles[index].index = index;
}

void move_last_packet(Bundle& from, Bundle& to) {
  to.audio.packets.insert(to.audio.packets.begin(), from.audio.packets.back());
  from.audio.packets.pop_back();
}

TEST(Checker, PassesCorrectHistories) {
  for (const char* settings :
       {"", "frame_rate = '60/1'", "frame_rate = '30000/1001'\nfirst_timestamp_us = -1500000",
        "frame_rate = '5/1'", "restart_s = 3\nrestart_frame_rate = '60/1'",
        "frame_rate = '15'\naudio_packet_ms = 64",
        "audio_packet_ms = 2.5\nkeyframes_aligned = true\nstart_s = 0.7"}) {
    for (const auto get_epoch : {get_constant_epoch, get_failover_epoch, get_handover_epoch}) {
      VerifiedRun run(settings);
      EXPECT_THAT(run.check_bundles(run.make_bundles(get_epoch)), IsEmpty()) << settings;
    }
  }
}

TEST(Checker, ReportsSkew) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  auto& packets = bundles[10].audio.packets;
  for (const size_t index : {11, 12})
    std::ranges::copy(std::exchange(bundles[index].audio.packets, {}), std::back_inserter(packets));
  const Measurements measured = run.measure_bundles(bundles);
  EXPECT_THAT(count_violations(measured.violations), Contains(Pair("skew", 1)));
  EXPECT_EQ(measured.skew, 400ms - 333'333us);
}

TEST(Checker, ReportsTimestampRegression) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  ASSERT_EQ(bundles[3].audio.packets.size(), 1);
  ASSERT_EQ(bundles[4].audio.packets.size(), 2);
  std::swap(bundles[4].audio.packets[0], bundles[4].audio.packets[1]);
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("timestamp_regression", 1)));
}

TEST(Checker, ReportsEpochThatDecreases) {
  VerifiedRun run;
  const auto get_epoch = [](Stage stage, uint64_t sequence) {
    return Epoch{Term{1}, stage == Stage::translate && sequence == 50 ? 1U : 2U};
  };
  EXPECT_THAT(run.check_bundles(run.make_bundles(get_epoch)), ElementsAre(Pair("stale_epoch", 1)));
}

TEST(Checker, ReportsStaleContentUnderCurrentEpoch) {
  VerifiedRun run;
  auto bundles = run.make_bundles(get_handover_epoch);
  set_payload(bundles[80].video.frames[0].unit, run.make_bundles()[80].video.frames[0].unit.payload);
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("stale_epoch", 1)));
}

TEST(Checker, ReportsTranslationOfStaleUpstreamResult) {
  VerifiedRun run;
  auto bundles = run.make_bundles(get_handover_epoch);
  const auto stale_bundles = run.make_bundles([](Stage stage, uint64_t) {
    return Epoch{Term{1}, stage == Stage::denoise ? 1U : 2U};
  });
  set_payload(bundles[80].audio.packets[0].unit, stale_bundles[80].audio.packets[0].unit.payload);
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("stale_epoch", 1)));
}

TEST(Checker, ReportsPacketPairedWithNextFrameWithinSkewLimit) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  move_last_packet(bundles[4], bundles[5]);
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("wrong_pairing", 1)));
}

TEST(Checker, ReportsPacketReleasedWithoutItsFrame) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  bundles.insert(bundles.begin() + 3, Bundle{});
  move_last_packet(bundles[4], bundles[3]);
  renumber_bundles(bundles);
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("wrong_pairing", 1)));
}

TEST(Checker, ReportsRewrittenTimestamp) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  bundles[3].audio.packets[0].unit.timestamp += 1ms;
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("wrong_pairing", 1)));
}

TEST(Checker, ReportsMissingPacketAndCaption) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  bundles[3].audio.packets.clear();
  bundles[40].audio.captions.pop_back();
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("missing_unit", 2)));
}

TEST(Checker, ReportsTruncatedOutput) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  bundles.resize(150);
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("missing_unit", 30 + 50)));
}

TEST(Checker, ReportsDuplicateUnit) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  bundles[3].audio.packets.push_back(bundles[3].audio.packets.back());
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Key("duplicate_unit")));
}

TEST(Checker, ReportsUnitsWithoutAnswer) {
  VerifiedRun run;
  run.deliver_bundles(run.make_bundles());
  EXPECT_THAT(count_violations(run.finish().violations), ElementsAre(Pair("unacked_unit", 180 + 300)));
}

TEST(Checker, AllowsRejectionOnlyForUnitsThatTheScenarioSendsLate) {
  for (const bool is_sent_late : {false, true}) {
    VerifiedRun run(is_sent_late ? "audio_send_lag_ms = 900" : "");
    run.answer_units([](Source source, uint64_t sequence) {
      return source == Source::audio && sequence == 5 ? std::optional(RejectReason::late) : std::nullopt;
    });
    auto bundles = run.make_bundles();
    bundles[3].audio = {};
    run.deliver_bundles(bundles);
    EXPECT_EQ(count_violations(run.finish().violations),
              (is_sent_late ? ViolationCounts{} : ViolationCounts{{"unacked_unit", 1}}));
  }
}

TEST(Checker, ReportsOutputsWithDifferentVersionsOfOneFrame) {
  VerifiedRun run("", "['es', 'fr']");
  run.answer_units();
  run.deliver_bundles(run.make_bundles());
  run.deliver_bundles(run.make_bundles(
                          [](Stage stage, uint64_t sequence) {
                            return Epoch{Term{1}, stage == Stage::video && sequence == 179 ? 2U : 1U};
                          },
                          1),
                      1);
  EXPECT_THAT(count_violations(run.finish().violations), ElementsAre(Key("divergent_history")));
}

TEST(Checker, ReportsViewerWithAnotherHistory) {
  VerifiedRun run;
  ASSERT_THAT(run.check_bundles(run.make_bundles()), IsEmpty());
  ViolationLog violations;
  HistoryChecker viewer(run.histories, {0, 0, VerifiedRun::incarnation}, run.channel, "viewer", violations);
  const auto bundles = run.make_bundles(get_handover_epoch);
  viewer.check_bundle(bundles[20]);
  EXPECT_THAT(count_violations(violations), IsEmpty());
  viewer.check_bundle(bundles[100]);
  viewer.check_end(101);
  EXPECT_THAT(count_violations(violations),
              ElementsAre(Pair("divergent_history", 1), Pair("missing_unit", 1)));
}

TEST(Checker, ReportsWrongChecksumAndWrongContent) {
  VerifiedRun run;
  auto bundles = run.make_bundles();
  bundles[3].video.frames[0].unit.checksum ^= 1;
  Unit& packet = bundles[9].audio.packets[0].unit;
  set_payload(packet, generate_payload(1, packet.payload.size()));
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("bad_checksum", 2)));
}

TEST(Checker, ReportsFramesWithoutReference) {
  VerifiedRun run;
  auto bundles = run.make_bundles(get_failover_epoch);
  auto& fallback_start = bundles[70].video.frames;
  fallback_start.erase(fallback_start.begin(), fallback_start.end() - 1);
  bundles[80].video.frames[0].unit.flags &= ~unit_flags::keyframe;
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("undecodable_frame", 2)));
}

// A resumed lease has consumed a frame that the new leader's log has replaced.
TEST(Checker, ReportsResultForDiscardedInput) {
  VerifiedRun run;
  auto bundles = run.make_bundles(get_handover_epoch);
  OutputUnit& frame = bundles[60].video.frames[0];
  const Unit source = ReferenceOutput(run.channel, 0).make_source_unit(Source::video, 60).unit;
  const auto process_keyframe = [&](uint32_t checksum) {
    return generate_payload(derive_result_key(run.channel.get_track_key(Stage::video, 0), frame.epochs[0],
                                              advance_decoder_state(0, true, checksum)),
                            source.payload.size());
  };
  ASSERT_EQ(process_keyframe(source.checksum), frame.unit.payload);
  set_payload(frame.unit, process_keyframe(source.checksum + 1));
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("undecodable_frame", 1)));
}

TEST(Checker, ReportsResultOfDecoderThatSkippedTheReplay) {
  VerifiedRun run;
  auto bundles = run.make_bundles(get_handover_epoch);
  const Unit source = ReferenceOutput(run.channel, 0).make_source_unit(Source::video, 70).unit;
  const uint64_t key = derive_result_key(run.channel.get_track_key(Stage::video, 0), {Term{1}, 2},
                                         advance_decoder_state(0, false, source.checksum));
  set_payload(bundles[70].video.frames[0].unit, generate_payload(key, source.payload.size()));
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("undecodable_frame", 1)));
}

TEST(Checker, ReportsUnmarkedFallback) {
  VerifiedRun run;
  auto bundles = run.make_bundles(get_failover_epoch);
  bundles[72].video.frames[0].unit.flags &= ~unit_flags::fallback;
  set_payload(bundles[5].video.frames[0].unit, run.channel.make_unit(Source::video, 5).payload);
  EXPECT_THAT(run.check_bundles(bundles), ElementsAre(Pair("unmarked_fallback", 2)));
}

TEST(Checker, RequiresTheMarkExactlyWhereAnalysisIsMissing) {
  for (const bool is_missing : {false, true}) {
    for (const bool is_marked : {false, true}) {
      VerifiedRun run;
      auto bundles = run.make_bundles();
      OutputUnit& frame = bundles[5].video.frames[0];
      const uint64_t key = derive_result_key(run.channel.get_track_key(Stage::video, 0), frame.epochs[0],
                                             missing_analysis_digest);
      if (is_missing) set_payload(frame.unit, generate_payload(key, frame.unit.payload.size()));
      if (is_marked) {
        frame.unit.flags |= unit_flags::fallback;
        frame.fallback_reason = FallbackReason::deadline;
      }
      EXPECT_EQ(run.check_bundles(bundles).size(), is_missing == is_marked ? 0 : 1)
          << is_missing << is_marked;
    }
  }
}

TEST(Checker, ReportsTrackThatStaysRawOnlyIfCapacityExists) {
  for (const int processor_count : {1, 2}) {
    VerifiedRun run(fmt::format("[cluster]\nvideo_processors = {}", processor_count));
    run.cluster.add_node_change({.name = "video-processor-0", .role = Role::video_processor, .start = 1s});
    const auto bundles = run.make_bundles([](Stage stage, uint64_t sequence) {
      return stage == Stage::video && sequence >= 30 ? Epoch{} : Epoch{Term{1}, 1};
    });
    EXPECT_EQ(run.check_bundles(bundles),
              (processor_count == 1 ? ViolationCounts{} : ViolationCounts{{"late_resume", 1}}));
  }
}

TEST(Checker, AllowsFramesBeforeTheFirstKeyframeOfANewIncarnation) {
  for (const bool has_changed_incarnation : {false, true}) {
    VerifiedRun run;
    run.ledger.record_outcome(Source::video, 0, UnitOutcome::acknowledged, std::nullopt);
    if (has_changed_incarnation) run.ledger.record_incarnation_change(true);
    run.ledger.record_outcome(Source::video, 1, UnitOutcome::rejected, RejectReason::missing_keyframe);
    EXPECT_EQ(count_violations(run.recorder.measurements.violations),
              (has_changed_incarnation ? ViolationCounts{} : ViolationCounts{{"unacked_unit", 1}}));
  }
}

TEST(Checker, ReportsAnUnknownOutcomeAndAnUnexpectedIncarnation) {
  VerifiedRun run;
  run.ledger.record_outcome(Source::video, 0, UnitOutcome::unknown, std::nullopt);
  run.ledger.check_completeness({1, 0});
  run.ledger.record_incarnation_change(false);
  EXPECT_EQ(count_violations(run.recorder.measurements.violations),
            (ViolationCounts{{"premature_end", 1}, {"unacked_unit", 1}}));
}

TEST(Checker, ReportsEachUnitThatASpliceSkipsOrRepeats) {
  // The new generation starts at a keyframe, and the viewer has left the old one `shift` bundles before it.
  for (const int shift : {0, -1, 1}) {
    VerifiedRun run;
    const std::vector<Bundle> bundles = run.make_bundles();
    const auto keyframe = std::ranges::find_if(bundles.begin() + 5, bundles.end(), [](const Bundle& bundle) {
      return !bundle.video.frames.empty() && bundle.video.frames.back().unit.has_flag(unit_flags::keyframe);
    });
    ViolationLog violations;
    StreamChecker stream("viewer", violations);
    stream.handle_accepted({ChannelId{1}, 0});
    for (const Bundle& bundle : std::span(bundles.begin(), keyframe - shift)) stream.check_bundle(bundle);
    stream.handle_accepted({ChannelId{2}, keyframe->index});
    EXPECT_TRUE(stream.is_splicing());
    for (const Bundle& bundle : std::span(keyframe, bundles.end())) stream.check_bundle(bundle);
    EXPECT_FALSE(stream.is_splicing());
    const ViolationCounts counts = count_violations(violations);
    EXPECT_EQ(counts.empty(), shift != -1);
    EXPECT_EQ(stream.take_skipped_ranges().size(), shift == 1 ? 3 : 0);
    EXPECT_EQ(counts.contains("duplicate_unit"), shift == -1);
  }
}

TEST(Checker, EndsASpliceWhoseTracksStaySilent) {
  ViolationLog violations;
  StreamChecker stream("viewer", violations);
  stream.handle_accepted({ChannelId{1}, 0});
  stream.handle_accepted({ChannelId{2}, 10});
  for (uint64_t count = 0; count < StreamChecker::max_splice_bundle_count; ++count) {
    ASSERT_TRUE(stream.is_splicing());
    stream.check_bundle({.index = 10 + count});
  }
  EXPECT_FALSE(stream.is_splicing());
  EXPECT_EQ(violations.get_total_count(), 0);
}

TEST(Checker, AllowsASpliceToSkipOnlyUnitsThatAnyShardSawRejected) {
  Measurements merged;
  merged.skipped_ranges = {{{7, Source::video, 10, 20}, 2}, {{7, Source::audio, 30, 40}, 1}};
  Measurements other;
  other.rejected_ranges = {{7, Source::video, 13, 25}, {7, Source::audio, 30, 40}, {8, Source::video, 0, 20}};
  merged.merge(other);
  merged.check_skipped_ranges();
  EXPECT_EQ(count_violations(merged.violations), (ViolationCounts{{"missing_unit", 2 * 3}}));
}

TEST(Checker, AllowsOnlyTheLastCaptionsOfAStreamThatStaysOpen) {
  for (const size_t bundle_count : {10, 90}) {
    VerifiedRun run;
    run.plan.channels.front().add_outage({.start = 6s, .end = unbounded_time});
    auto bundles = run.make_bundles();
    for (Bundle& bundle : std::span(bundles).last(bundle_count)) bundle.audio.captions.clear();
    EXPECT_EQ(run.check_bundles(bundles).contains("missing_unit"), bundle_count == 90);
  }
}

TEST(Checker, ReportsRefusalUnlessScenarioAllowsIt) {
  for (const bool may_be_refused : {false, true}) {
    VerifiedRun run(fmt::format("may_be_refused = {}", may_be_refused));
    run.ledger.record_refusal("video processors are full");
    EXPECT_EQ(count_violations(run.recorder.measurements.violations),
              (may_be_refused ? ViolationCounts{} : ViolationCounts{{"unexpected_refusal", 1}}));
  }
}

}  // namespace
}  // namespace tracksplit::bench
