#include "roles/edge/splice.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace tracksplit {
namespace {

using Precision = Splice::Precision;

/// A bundle is written as words with timestamps in ms: K keyframe, F other frame, W withheld frame, k and f
/// decode-only, A packet, C caption. J makes a bundle without video a join point.
struct SpliceCase {
  std::string name;
  Precision precision = Precision::unit;
  /// The viewer's last units.
  std::string received;
  std::vector<std::string> bundles;
  /// "-" is a skip and "=" the shared bundle. "!" follows once the splice is finished.
  std::vector<std::string> expected;
};

Bundle parse_bundle(const std::string& text) {
  Bundle bundle;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(text, ' ', absl::SkipEmpty()))) {
    const char kind = word.front();
    if (kind == 'J') continue;
    Unit unit{.timestamp = SourceTime(std::stoi(word.substr(1)) * 1ms)};
    if (kind == 'K' || kind == 'k') unit.flags |= unit_flags::keyframe;
    if (kind == 'k' || kind == 'f') unit.flags |= unit_flags::decode_only;
    if (kind == 'W') unit.flags |= unit_flags::withheld;
    auto& audio_units = kind == 'A' ? bundle.audio.packets : bundle.audio.captions;
    (kind == 'A' || kind == 'C' ? audio_units : bundle.video.frames).push_back({unit});
  }
  return bundle;
}

std::string format_bundle(const Bundle& bundle) {
  std::vector<std::string> words;
  const auto add_word = [&](char kind, const Unit& unit) {
    words.push_back(fmt::format("{}{}", kind, unit.timestamp.time_since_epoch() / 1ms));
  };
  for (const OutputUnit& frame : bundle.video.frames) {
    const std::string_view kinds = frame.unit.has_flag(unit_flags::decode_only) ? "fk" : "FK";
    add_word(kinds[frame.unit.has_flag(unit_flags::keyframe) ? 1 : 0], frame.unit);
  }
  for (const OutputUnit& packet : bundle.audio.packets) add_word('A', packet.unit);
  for (const OutputUnit& caption : bundle.audio.captions) add_word('C', caption.unit);
  return absl::StrJoin(words, " ");
}

std::vector<SpliceCase> list_cases() {
  const std::vector<std::string> group{"K0 A0", "F40 A20 A40", "F80 A60 A80", "F120 A100 A120",
                                       "K160 A140 A160"};
  return {
      {"InsideAGroup", Precision::unit, "F40 A40", group, {"-", "-", "k0 f40 F80 A60 A80!", "=!", "=!"}},
      {"AtAKeyframe", Precision::unit, "F120 A120", group, {"-", "-", "-", "-", "=!"}},
      {"WithoutOverlap", Precision::unit, "F-40 A-20", group, {"=!", "=!", "=!", "=!", "=!"}},
      {"WithoutTimestamps", Precision::unit, "", {"K0 A0"}, {"=!"}},
      {"AudioAhead", Precision::unit, "F0 A100", group, {"-", "k0 F40", "F80", "F120 A120!", "=!"}},
      {"VideoAhead",
       Precision::unit,
       "F80 A20",
       group,
       {"-", "A40", "A60 A80", "k0 f40 f80 F120 A100 A120!", "=!"}},
      {"ReferencesStartAtTheLastKeyframe",
       Precision::unit,
       "F80",
       {"K0", "F40", "K80", "F120"},
       {"-", "-", "-", "k80 F120!"}},
      {"ReplayOfAFallbackSpan",
       Precision::unit,
       "F80",
       {"K0", "F40", "k0 f40 F80", "F120"},
       {"-", "-", "-", "k0 f40 f80 F120!"}},
      {"FirstNewFrameHasItsOwnReferences",
       Precision::unit,
       "F40",
       {"K0", "F40", "k0 f40 F80"},
       {"-", "-", "=!"}},
      {"WithheldFramesNeedNoReferences", Precision::unit, "F0", {"W0", "W40"}, {"-", "=!"}},
      {"FramesWithoutAKeyframeAreDropped",
       Precision::unit,
       "F0 A0",
       {"F40 A40", "F80 A80", "K120 A120"},
       {"A40", "A80", "=!"}},
      {"SlideIsAReferenceOfTheNextOne",
       Precision::unit,
       "F0 A20",
       {"K0 A0", "A20", "A40", "A900", "F1000 A1000"},
       {"-", "-", "=", "=", "k0 F1000 A1000!"}},
      {"AudioAlone", Precision::unit, "A20", {"J A0", "J A20", "J A40"}, {"-", "-", "=!"}},
      {"VideoThatStartsAfterAJoinPoint",
       Precision::unit,
       "F40 A40",
       {"J A0", "K40 A40", "F80 A80"},
       {"-", "-", "k40 F80 A80!"}},
      {"LateCaptionIsNotRepeated",
       Precision::unit,
       "F0 A0 C0",
       {"K0 A0", "F40 A40", "F80 A80 C0", "F120 A120 C40"},
       {"-", "k0 F40 A40", "F80 A80", "=!"}},
      {"LateCaptionIsNotLost",
       Precision::unit,
       "F80 A80",
       {"K0 A0", "F40 A40 C0", "F80 A80", "F120 A120"},
       {"-", "C0", "", "k0 f40 f80 F120 A120!"}},
      {"NoCaptionFollows", Precision::unit, "F0 C0", {"K40", "F2000", "F2040"}, {"=", "=", "=!"}},
      {"OutputEndsInTheOverlap", Precision::unit, "F500 A500", {"K0 A0", ""}, {"-", "-"}},
      {"JoinPointAfterTheOverlap", Precision::join_point, "F40 A40", group, {"-", "-", "-", "-", "=!"}},
      {"JoinPointWhoseAudioMayRepeat",
       Precision::join_point,
       "F80 A120",
       {"K160 A140", "F200", "K240"},
       {"-", "-", "=!"}},
      {"JoinPointAfterAnOutstandingCaption",
       Precision::join_point,
       "F0 C0",
       {"K1000", "K2000", "K2040"},
       {"-", "-", "=!"}},
      {"JoinPointAfterALaterCaption", Precision::join_point, "F0 C0", {"K500 C0 C20", "K1000"}, {"-", "=!"}},
  };
}

class SpliceTest : public testing::TestWithParam<SpliceCase> {};
INSTANTIATE_TEST_SUITE_P(, SpliceTest, testing::ValuesIn(list_cases()),
                         [](const auto& info) { return info.param.name; });

TEST_P(SpliceTest, ViewerGetsTheExpectedBundles) {
  const Bundle received = parse_bundle(GetParam().received);
  TrackTimestamps last_timestamps;
  last_timestamps.add_units(received.audio, received.video);
  Splice splice(last_timestamps, GetParam().precision);
  std::vector<std::string> results;
  for (const std::string& text : GetParam().bundles) {
    Bundle bundle = parse_bundle(text);
    const Splice::Action action =
        splice.add_bundle(bundle, bundle.video.is_independent() || text.starts_with('J'));
    if (action == Splice::Action::send_shared) {
      EXPECT_EQ(bundle, parse_bundle(text));
    }
    const std::string other = action == Splice::Action::skip ? "-" : "=";
    results.push_back((action == Splice::Action::send_changed ? format_bundle(bundle) : other) +
                      (splice.is_finished() ? "!" : ""));
  }
  EXPECT_EQ(results, GetParam().expected);
}

/// Returns 4 s of one source, with the keyframes and the caption lag of one encoding.
std::vector<Bundle> generate_output(std::mt19937& random) {
  std::vector<Bundle> bundles;
  const int caption_lag = static_cast<int>(random() % 20) * 40;
  for (int time = 0; time < 4000; time += 40) {
    std::string text =
        fmt::format("{}{} A{} A{}", time == 0 || random() % 12 == 0 ? 'K' : 'F', time, time - 20, time);
    if (const int spoken = time - caption_lag; spoken >= 0 && spoken < 3000 && spoken % 200 == 0)
      text += fmt::format(" C{}", spoken);
    bundles.push_back(parse_bundle(text));
  }
  return bundles;
}

TEST(Splice, ViewerGetsEachUnitOnceAndCanDecodeItAtEveryCutPoint) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  for (size_t cut = 0; cut < 100; ++cut) {
    SCOPED_TRACE(cut);
    std::array<std::vector<SourceTime>, 3> shown;
    const auto show_bundle = [&](const Bundle& bundle) {
      if (!bundle.video.frames.empty()) shown[0].push_back(bundle.video.frames.back().unit.timestamp);
      for (const OutputUnit& packet : bundle.audio.packets) shown[1].push_back(packet.unit.timestamp);
      for (const OutputUnit& caption : bundle.audio.captions) shown[2].push_back(caption.unit.timestamp);
    };
    const std::vector<Bundle> first_output = generate_output(random);
    std::ranges::for_each(first_output, show_bundle);
    const auto expected = std::exchange(shown, {});

    TrackTimestamps last_timestamps;
    for (const Bundle& bundle : std::span(first_output).first(cut)) {
      show_bundle(bundle);
      last_timestamps.add_units(bundle.audio, bundle.video);
    }
    Splice splice(last_timestamps, Precision::unit);
    std::optional<SourceTime> decoded_time;
    for (Bundle& bundle : generate_output(random)) {
      if (splice.add_bundle(bundle, bundle.video.is_independent()) == Splice::Action::skip) continue;
      show_bundle(bundle);
      for (const OutputUnit& frame : bundle.video.frames) {
        ASSERT_TRUE(frame.unit.has_flag(unit_flags::keyframe) || decoded_time == frame.unit.timestamp - 40ms);
        decoded_time = frame.unit.timestamp;
      }
    }
    EXPECT_EQ(shown, expected);
  }
}

}  // namespace
}  // namespace tracksplit
