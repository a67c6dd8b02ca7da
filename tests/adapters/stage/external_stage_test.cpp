#include <gmock/gmock.h>

#include <csignal>

#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/stage_harness.h"
#include "adapters/stage/synthetic_payload.h"
#include "base/core/checksum.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

OfferLease make_scripted_offer(const std::string& behavior, Source source = Source::audio) {
  return make_stage_offer("scripted", source, {{"behavior", behavior}});
}

Unit make_unit(std::string_view payload, uint8_t flags = 0) {
  Unit unit{.flags = flags, .payload = Bytes::copy_from(payload)};
  unit.checksum = compute_checksum(unit.payload);
  return unit;
}

TEST(ExternalStage, AnswersLiveUnitsAfterDecodeOnlyUnits) {
  StageHarness harness(TEST_PROGRAM_DIRECTORY, make_scripted_offer("reverse"));
  harness.stage->submit(Position{7}, make_unit("old", unit_flags::decode_only));
  harness.stage->submit(Position{8}, make_unit("abc", unit_flags::keyframe));
  harness.stage->submit(Position{9}, make_unit(""));
  ASSERT_TRUE(harness.wait_for_results(2));
  EXPECT_EQ(harness.decoded_count, 1);
  EXPECT_EQ(harness.results[0].position, Position{8});
  EXPECT_EQ(harness.results[0].flags, unit_flags::keyframe);
  EXPECT_EQ(harness.results[0].payload.as_text(), "cba");
  EXPECT_EQ(harness.results[0].checksum, make_unit("cba").checksum);
  EXPECT_EQ(harness.results[1].position, Position{9});
  EXPECT_TRUE(harness.results[1].payload.empty());
}

TEST(ExternalStage, LaneDecodesForeignFramesAndReadsAnnotations) {
  OfferLease offer = make_scripted_offer("annotate", Source::video);
  offer.track.lane = Lane{.index = 1, .count = 2};
  offer.track.analyser = 7;
  StageHarness harness(TEST_PROGRAM_DIRECTORY, offer);
  harness.stage->submit(Position{}, make_unit("a", unit_flags::decode_only));
  harness.stage->submit_annotated(Position{1}, make_unit("b"), make_unit("face").payload);
  harness.stage->submit(Position{2}, make_unit("c"));
  harness.stage->submit(Position{3}, make_unit("d", unit_flags::fallback));
  ASSERT_TRUE(harness.wait_for_results(2));
  EXPECT_EQ(harness.decoded_count, 1);
  EXPECT_EQ(harness.results[1].position, Position{3});
  EXPECT_EQ(harness.results[1].payload.as_text(), "2: 0:face 2: 4:");
}

TEST(ExternalStage, ReportsTheCpuTimeOfTheProgramAndItsChildrenOnce) {
  for (const char* behavior : {"compute", "compute_in_child"}) {
    StageHarness harness(TEST_PROGRAM_DIRECTORY, make_scripted_offer(behavior));
    harness.stage->submit(Position{}, make_unit("abc"));
    ASSERT_TRUE(harness.wait_for_results(1));
    EXPECT_GE(harness.take_program_cpu_time(), 200ms);
    EXPECT_LT(harness.take_program_cpu_time(), 200ms);
  }
}

TEST(ExternalStage, CarriesPayloadsLargerThanTheSocketBuffer) {
  StageHarness harness(TEST_PROGRAM_DIRECTORY, make_scripted_offer("reverse"));
  const Bytes payload = generate_payload(1, max_payload_size);
  for (Position position{}; position < Position{3}; ++position)
    harness.stage->submit(position, {.payload = payload});
  ASSERT_TRUE(harness.wait_for_results(3));
  const std::string expected(payload.as_text().rbegin(), payload.as_text().rend());
  for (const StageResult& result : harness.results) EXPECT_TRUE(result.payload.as_text() == expected);
}

TEST(ExternalStage, SendsTheDocumentedFieldsAndKillsTheProgramWithTheLease) {
  StageHarness harness(TEST_PROGRAM_DIRECTORY, make_scripted_offer("describe"));
  harness.stage->submit(Position{},
                        {.timestamp = SourceTime(-5s), .presentation_offset_us = -7, .duration_us = 20'000});
  ASSERT_TRUE(harness.wait_for_results(1));
  const auto description = nlohmann::json::parse(harness.results[0].payload.as_text());
  EXPECT_EQ(description["start"],
            R"({"version": 1, "channel": "shop", "track": "scripted.es", "language": "es",
      "source": "audio", "format": "h264_aac", "max_latency_ms": 120000,
      "parameters": {"behavior": "describe"}})"_json);
  EXPECT_EQ(description["timing"], "[-5000000, -7, 20000]"_json);

  const pid_t process_id = description["pid"];
  ASSERT_EQ(kill(process_id, SIGTERM), 0);
  harness.stage->submit(Position{1}, {});
  ASSERT_TRUE(harness.wait_for_results(2)) << "a program must outlive the SIGTERM that starts a drain";
  harness.stage.reset();
  EXPECT_TRUE(
      harness.run_until([&] { return !std::filesystem::exists("/proc/" + std::to_string(process_id)); }));
}

TEST(ExternalStage, FlushReleasesHeldResults) {
  StageHarness harness(TEST_PROGRAM_DIRECTORY, make_scripted_offer("hold"));
  harness.stage->submit(Position{}, make_unit("first"));
  harness.stage->submit(Position{1}, make_unit("second"));
  harness.stage->flush();
  ASSERT_TRUE(harness.wait_for_results(2));
  EXPECT_EQ(harness.results[1].payload.as_text(), "second");
}

TEST(ExternalStage, TimesOutAProgramThatDoesNotAnswer) {
  OfferLease offer = make_scripted_offer("answer_once");
  offer.track.stage.max_latency = 10ms;
  StageHarness harness(TEST_PROGRAM_DIRECTORY, offer);
  harness.stage->submit(Position{3}, make_unit("x"));
  harness.stage->submit(Position{4}, make_unit("x"));
  EXPECT_THAT(harness.wait_for_failure(), HasSubstr("did not answer position=4 within timeout_ms=2010"));
}

TEST(ExternalStage, WaitsForAProgramThatLoadsForLongerThanItsTimeout) {
  OfferLease offer = make_scripted_offer("load");
  offer.track.stage.max_latency = 10ms;
  StageHarness harness(TEST_PROGRAM_DIRECTORY, offer);
  harness.stage->submit(Position{}, make_unit("x"));
  EXPECT_FALSE(harness.stage->is_ready());
  ASSERT_TRUE(harness.wait_for_results(1));
  EXPECT_TRUE(harness.stage->is_ready());
}

TEST(ExternalStage, NamesEachDefectOfAProgram) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"exit", "exited with status 3|closed its standard output"},
      {"crash", "was killed by signal 9|closed its standard output"},
      {"report_error", "failed: \"no model\""},
      {"oversize", "payload_size=1073741824"},
      {"invalid_flags", "invalid flags=0x4"},
      {"duplicate", "more answers than"}};
  for (const auto& [behavior, expected_reason] : cases) {
    StageHarness harness(TEST_PROGRAM_DIRECTORY, make_scripted_offer(behavior));
    harness.stage->submit(Position{}, make_unit("x"));
    EXPECT_THAT(harness.wait_for_failure(), testing::ContainsRegex(expected_reason)) << behavior;
  }
}

TEST(ExternalStage, RejectsVideoThatDoesNotStartWithAKeyframe) {
  StageHarness harness(TEST_PROGRAM_DIRECTORY, make_scripted_offer("reverse", Source::video));
  harness.stage->submit(Position{}, make_unit("delta"));
  EXPECT_THAT(harness.wait_for_failure(), HasSubstr("keyframe"));
  EXPECT_TRUE(harness.results.empty());
}

TEST(ExternalStage, RefusesUnknownAndInvalidKinds) {
  const auto start_stage = [](const std::string& kind) {
    return [kind] { StageHarness(TEST_PROGRAM_DIRECTORY, make_stage_offer(kind, Source::audio)); };
  };
  EXPECT_THAT(start_stage("absent"),
              ThrowsMessage<std::invalid_argument>(HasSubstr("no program tracksplit-stage-absent")));
  EXPECT_THAT(start_stage("../scripted"),
              ThrowsMessage<std::invalid_argument>(HasSubstr("characters of a-z")));
}

TEST(UntranslatedStage, MarksItsInputAndPassesItOn) {
  StageHarness harness(TEST_PROGRAM_DIRECTORY,
                       make_stage_offer(get_untranslated_config().kind, Source::audio));
  harness.stage->submit(Position{}, make_unit("old", unit_flags::decode_only));
  harness.stage->submit(Position{1}, make_unit("speech"));
  ASSERT_TRUE(harness.wait_for_results(1));
  EXPECT_EQ(harness.decoded_count, 1);
  EXPECT_EQ(harness.results[0].flags, unit_flags::untranslated);
  EXPECT_EQ(harness.results[0].payload.as_text(), "speech");
  EXPECT_EQ(harness.results[0].checksum, make_unit("speech").checksum);
}

}  // namespace
}  // namespace tracksplit
