#include "media/whip/video_depacketizer.h"

#include <gmock/gmock.h>

namespace tracksplit::whip {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::EndsWith;

/// An aggregation of a sequence and a picture parameter set.
const std::string parameter_sets = "\x78\0\6\x67\x42\xc0\x0a\xda\x79\0\2\x68P"s;

class VideoDepacketizerTest : public testing::Test {
 protected:
  void start_stream(Codec codec) {
    depacketizer.emplace(codec, [this](const MediaFrame& frame, const OrderedPacket&) {
      frames.emplace_back(frame.payload.as_text());
    });
    has_gap = true;
  }

  /// Adds packets with one timestamp, of which the last has the marker. An empty payload stands for a loss.
  void add_frame(const std::vector<std::string>& payloads, bool has_marker = true) {
    ++timestamp;
    for (const std::string& payload : payloads) {
      const bool follows_gap = std::exchange(has_gap, payload.empty());
      if (payload.empty()) continue;
      depacketizer->add_packet({.packet = {.has_marker = has_marker && &payload == &payloads.back(),
                                           .timestamp = timestamp,
                                           .payload = Bytes::copy_from(payload)},
                                .follows_gap = follows_gap});
    }
  }

  std::optional<VideoDepacketizer> depacketizer;
  std::vector<std::string> frames;
  uint32_t timestamp = 0;
  bool has_gap = false;
};

TEST_F(VideoDepacketizerTest, JoinsH264FragmentsAndEndsAFrameWithoutAMarkerAtTheNext) {
  start_stream(Codec::h264);
  add_frame({parameter_sets, "\x7c\x85\x88x", "\x7c\x05y", "\x7c\x45z"}, false);
  add_frame({"\x41\x9a\x20"});
  EXPECT_THAT(frames, ElementsAre("\0\0\0\1\x67\x42\xc0\x0a\xda\x79\0\0\0\1\x68P\0\0\0\1\x65\x88xyz"s,
                                  "\0\0\0\1\x41\x9a\x20"s));
}

TEST_F(VideoDepacketizerTest, DropsDamagedH264UpToTheNextKeyframe) {
  const std::vector<std::string> damaged_frames[] = {{parameter_sets, "\x7c\x85\x88x", "", "\x7c\x45z"},
                                                     {parameter_sets, "\x7c\x85\x88x"},
                                                     {"", "\x65\x48second slice"},
                                                     {"\x78\0\x09short"s},
                                                     {""}};
  for (const auto& damaged_frame : damaged_frames) {
    frames.clear();
    start_stream(Codec::h264);
    add_frame({parameter_sets, "\x65\x88one"});
    add_frame(damaged_frame);
    add_frame({"\x41\x9a\x20"});
    EXPECT_TRUE(depacketizer->needs_keyframe());
    add_frame({parameter_sets, "\x65\x88two"});
    EXPECT_FALSE(depacketizer->needs_keyframe());
    EXPECT_THAT(frames, ElementsAre(EndsWith("one"), EndsWith("two")));
  }
}

TEST_F(VideoDepacketizerTest, RemovesVp8DescriptorsAndWaitsForAKeyframe) {
  start_stream(Codec::vp8);
  // A keyframe starts with an even byte, such as 'b'.
  add_frame({"\x10iii"});
  add_frame({"\x90\xe0\x81\1\2\3b1", "\x80\x80\1b2"});
  add_frame({"\x10i3"});
  add_frame({"", "\0b4"s});
  add_frame({"\x10i5"});
  add_frame(
      {"\x10"
       "b6"});
  EXPECT_THAT(frames, ElementsAre("b1b2", "i3", "b6"));
}

TEST_F(VideoDepacketizerTest, RefusesAnEndlessFrame) {
  start_stream(Codec::vp8);
  EXPECT_THROW(add_frame(std::vector(5000, std::string(1000, '\0')), false), MediaError);
  start_stream(Codec::vp8);
  EXPECT_THROW(add_frame(std::vector(20'000, std::string(2, '\0')), false), MediaError);
}

}  // namespace
}  // namespace tracksplit::whip
