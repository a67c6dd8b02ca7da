#include "roles/edge/splice.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace tracksplit {
namespace {

/// A bundle is written as words with timestamps in ms: K keyframe, F other frame, W withheld frame, k and f
/// decode-only, A packet, C caption. J makes a bundle without video a join point.
struct SpliceCase {
  std::string name;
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
      {"InsideAGroup", "F40 A40", group, {"-", "-", "k0 f40 F80 A60 A80!", "=!", "=!"}},
      {"AtAKeyframe", "F120 A120", group, {"-", "-", "-", "-", "=!"}},
      {"WithoutOverlap", "F-40 A-20", group, {"=!", "=!", "=!", "=!", "=!"}},
      {"WithoutTimestamps", "", {"K0 A0"}, {"=!"}},
      {"AudioAhead", "F0 A100", group, {"-", "k0 F40", "F80", "F120 A120!", "=!"}},
      {"VideoAhead", "F80 A20", group, {"-", "A40", "A60 A80", "k0 f40 f80 F120 A100 A120!", "=!"}},
      {"ReferencesStartAtTheLastKeyframe", "F80", {"K0", "F40", "K80", "F120"}, {"-", "-", "-", "k80 F120!"}},
      {"ReplayOfAFallbackSpan",
       "F80",
       {"K0", "F40", "k0 f40 F80", "F120"},
       {"-", "-", "-", "k0 f40 f80 F120!"}},
      {"FirstNewFrameHasItsOwnReferences", "F40", {"K0", "F40", "k0 f40 F80"}, {"-", "-", "=!"}},
      {"WithheldFramesNeedNoReferences", "F0", {"W0", "W40"}, {"-", "=!"}},
      {"FramesWithoutAKeyframeAreDropped",
       "F0 A0",
       {"F40 A40", "F80 A80", "K120 A120"},
       {"A40", "A80", "=!"}},
      {"SlideIsAReferenceOfTheNextOne",
       "F0 A20",
       {"K0 A0", "A20", "A40", "A900", "F1000 A1000"},
       {"-", "-", "=", "=", "k0 F1000 A1000!"}},
      {"AudioAlone", "A20", {"J A0", "J A20", "J A40"}, {"-", "-!", "=!"}},
      {"VideoThatStartsAfterAJoinPoint",
       "F40 A40",
       {"J A0", "K40 A40", "F80 A80"},
       {"-", "-", "k40 F80 A80!"}},
      {"LateCaptionIsNotRepeated",
       "F0 A0 C0",
       {"K0 A0", "F40 A40", "F80 A80 C0", "F120 A120 C40"},
       {"-", "k0 F40 A40", "F80 A80!", "=!"}},
      {"LateCaptionIsNotLost",
       "F80 A80",
       {"K0 A0", "F40 A40 C0", "F80 A80", "F120 A120"},
       {"-", "C0", "", "k0 f40 f80 F120 A120!"}},
      {"CaptionsThatLagBySeconds",
       "F3000 A3000 C20",
       {"K3040 A3040 C0", "F9000 A9000 C20 C40"},
       {"K3040 A3040", "F9000 A9000 C40!"}},
      {"CaptionsThatLagAcrossAJump",
       "F40 A40 C20",
       {"K80 A80", "K9000000 A9000000", "F9000040 A9000040 C0 C20 C40"},
       {"=", "=", "F9000040 A9000040 C40!"}},
      {"OutputEndsInTheOverlap", "F500 A500", {"K0 A0", ""}, {"-", "-"}},
  };
}

/// Applies a Splice to consecutive bundles, as an edge does.
class SplicedOutput {
 public:
  explicit SplicedOutput(const TrackTimestamps& last_timestamps) : splice_(last_timestamps) {}

  /// Returns nothing if the viewer starts after `bundle`.
  std::optional<Bundle> add_bundle(const Bundle& bundle, bool is_join_point) {
    const BundleIndex index = cache_.get_video_end();
    cache_.add_video(
        {.index = index, .is_join_point = is_join_point, .body = {encode_to_bytes(bundle.video)}}, {}, {});
    cache_.add_audio({.index = index, .body = {encode_to_bytes(bundle.audio)}});
    if (is_seeking_ && splice_.skip_bundle(cache_, 0, index)) return std::nullopt;
    is_seeking_ = false;
    Bundle result = cache_.edit_bundle(0, index, best_rendition, splice_.add_bundle(cache_, 0, index));
    result.index = bundle.index;
    return result;
  }
  bool is_finished() const { return splice_.is_finished(); }

 private:
  BundleCache cache_{0, 1, MediaFormat::synthetic};
  Splice splice_;
  bool is_seeking_ = true;
};

class SpliceTest : public testing::TestWithParam<SpliceCase> {};
INSTANTIATE_TEST_SUITE_P(, SpliceTest, testing::ValuesIn(list_cases()),
                         [](const auto& info) { return info.param.name; });

TEST_P(SpliceTest, ViewerGetsTheExpectedBundles) {
  const Bundle received = parse_bundle(GetParam().received);
  TrackTimestamps last_timestamps;
  last_timestamps.add_units(received.audio, received.video);
  SplicedOutput output(last_timestamps);
  std::vector<std::string> results;
  for (const std::string& text : GetParam().bundles) {
    const Bundle bundle = parse_bundle(text);
    const auto sent = output.add_bundle(bundle, bundle.video.is_independent() || text.starts_with('J'));
    const std::string other = sent ? "=" : "-";
    results.push_back((sent && sent != bundle ? format_bundle(*sent) : other) +
                      (output.is_finished() ? "!" : ""));
  }
  EXPECT_EQ(results, GetParam().expected);
}

TEST(Splice, FinishesIfNoCaptionFollows) {
  SplicedOutput output({.frame = SourceTime(0s), .caption = SourceTime(0s)});
  for (int time = 40; time <= 30'040; time += 40) {
    ASSERT_FALSE(output.is_finished());
    const Bundle bundle = parse_bundle(fmt::format("K{}", time));
    ASSERT_EQ(output.add_bundle(bundle, true), bundle);
  }
  EXPECT_TRUE(output.is_finished());
}

TEST(Splice, SearchEndsAtAFirstBundleThatLacksATrack) {
  BundleCache cache(10, 1, MediaFormat::synthetic);
  const Bundle bundle = parse_bundle("K1000");
  cache.add_video({.index = 10, .is_join_point = true, .body = {encode_to_bytes(bundle.video)}}, {}, {});
  cache.add_audio({.index = 10, .body = {encode_to_bytes(bundle.audio)}});
  const auto starts_within = [&](Duration packet_time, Duration caption_time) {
    return Splice({SourceTime(2s), SourceTime(packet_time), SourceTime(caption_time)})
        .starts_within(cache, 0);
  };
  EXPECT_TRUE(starts_within(2s, 1040ms));
  // The previous frame may be paired with a later packet and its caption.
  EXPECT_FALSE(starts_within(2s, 1020ms));
  EXPECT_FALSE(starts_within(1020ms, 2s));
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
    SplicedOutput output(last_timestamps);
    std::optional<SourceTime> decoded_time;
    for (const Bundle& bundle : generate_output(random)) {
      const std::optional<Bundle> sent = output.add_bundle(bundle, bundle.video.is_independent());
      if (!sent) continue;
      show_bundle(*sent);
      for (const OutputUnit& frame : sent->video.frames) {
        ASSERT_TRUE(frame.unit.has_flag(unit_flags::keyframe) || decoded_time == frame.unit.timestamp - 40ms);
        decoded_time = frame.unit.timestamp;
      }
    }
    EXPECT_EQ(shown, expected);
  }
}

}  // namespace
}  // namespace tracksplit
