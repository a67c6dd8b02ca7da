#include <gtest/gtest.h>

#include "base/wire/frame.h"
#include "channel/merge/channel_log_builder.h"

namespace tracksplit {
namespace {

/// Returns the bundle that carries `caption_count` late captions of the largest size.
Bundle build_late_captions(int caption_count) {
  ChannelLogBuilder log;
  log.append(GapRecord{Source::video, SourceTime::max()});
  const auto add_packet = [&](int index) {
    log.add_unit(Source::audio, 20ms * index, 20ms);
    log.process_all({ChannelLogBuilder::denoise, ChannelLogBuilder::spanish});
  };
  for (int index = 0; index < caption_count; ++index) add_packet(index);
  const Epoch epoch{Term{2}, 1};
  log.append(GrantRecord{ChannelLogBuilder::captions, epoch, NodeId{1}});
  const Bytes payload = Bytes::allocate(max_payload_size);
  for (int index = 0; index < caption_count; ++index) {
    log.append(DecisionRecord{.track = ChannelLogBuilder::captions,
                              .position = Position(index),
                              .epoch = epoch,
                              .payload = payload});
  }
  add_packet(caption_count);
  return log.get_bundles(0).back();
}

ptrdiff_t count_withheld_captions(const Bundle& bundle) {
  return std::ranges::count_if(bundle.audio.captions, [](const OutputUnit& caption) {
    return caption.unit.has_flag(unit_flags::fallback) && caption.unit.payload.empty();
  });
}

TEST(BundleSizeTest, CaptionsBeyondOneMessageAreMarkedAndWithheld) {
  const Bundle bundle = build_late_captions(20);
  EXPECT_LE(encode_to_bytes(bundle).size(), max_frame_body_size);
  EXPECT_EQ(bundle.audio.captions.size(), 20);
  EXPECT_EQ(count_withheld_captions(bundle), 5);
  EXPECT_FALSE(bundle.audio.packets.at(0).unit.has_flag(unit_flags::fallback));
}

TEST(BundleSizeTest, BundleThatFitsIsUnchanged) {
  EXPECT_EQ(count_withheld_captions(build_late_captions(15)), 0);
}

}  // namespace
}  // namespace tracksplit
