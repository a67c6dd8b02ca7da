#include "media/cmaf/samples.h"

#include <fmt/format.h>

#include "media/cmaf/picture_history.h"

namespace tracksplit {
namespace {

/// Two black IDR frames of 320x180, which alternate because consecutive ones must differ in idr_pic_id:
/// ffmpeg -f lavfi -i color=black:s=320x180:r=30 -frames 2 -g 1 -qp 40 -bsf filter_units=remove_types=6
/// x.h264
constexpr uint8_t even_black_frame[] = {
    0x00, 0x00, 0x00, 0x01, 0x67, 0x64, 0x10, 0x0d, 0xac, 0xb8, 0x28, 0x33, 0xf3, 0xe0, 0x22,
    0x00, 0x00, 0x03, 0x00, 0x02, 0x00, 0x00, 0x03, 0x00, 0x78, 0x08, 0x00, 0x00, 0x00, 0x01,
    0x68, 0xee, 0x03, 0x92, 0xc8, 0xb0, 0x00, 0x00, 0x01, 0x65, 0x88, 0x84, 0x3f, 0xf0, 0xf9,
    0xf8, 0x14, 0x0a, 0x48, 0xc0, 0x06, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0xcd, 0x80,
    0x3f, 0x45, 0x2b, 0x5d, 0xfb, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0x00, 0x08, 0xd9};
constexpr uint8_t odd_black_frame[] = {
    0x00, 0x00, 0x00, 0x01, 0x67, 0x64, 0x10, 0x0d, 0xac, 0xb8, 0x28, 0x33, 0xf3, 0xe0, 0x22, 0x00,
    0x00, 0x03, 0x00, 0x02, 0x00, 0x00, 0x03, 0x00, 0x78, 0x08, 0x00, 0x00, 0x00, 0x01, 0x68, 0xee,
    0x03, 0x92, 0xc8, 0xb0, 0x00, 0x00, 0x01, 0x65, 0x88, 0x82, 0x0f, 0xff, 0xf0, 0xf9, 0xf8, 0x14,
    0x0a, 0x48, 0xc0, 0x06, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0xcd, 0x80, 0x3f, 0x45, 0x2b,
    0x5d, 0xfb, 0x00, 0x00, 0x03, 0x00, 0x00, 0x03, 0x00, 0x00, 0x08, 0xd8};

/// AAC-LC frames without spectral data, valid at any sample rate.
constexpr uint8_t mono_silence[] = {0x00, 0xc8, 0x00, 0x80, 0x23, 0x80};
constexpr uint8_t stereo_silence[] = {0x21, 0x00, 0x49, 0x90, 0x02, 0x19, 0x00, 0x23, 0x80};

/// MP4 fragments cannot hide frames, so decode-only ones are played this much faster than real time.
constexpr int hidden_frame_speedup = 500;

}  // namespace

std::span<const uint8_t> get_black_frame(uint64_t index) {
  return index % 2 == 0 ? std::span<const uint8_t>(even_black_frame) : odd_black_frame;
}

MediaSample make_video_sample(const Unit& frame, int64_t later_frame_count, MediaSpan decode_span,
                              Duration first_shown_time) {
  Duration presentation_time = to_media_time(get_presentation_time(frame));
  if (presentation_time < first_shown_time) {
    presentation_time =
        first_shown_time - replay_margin - (first_shown_time - presentation_time) / hidden_frame_speedup;
  }
  return {.data = frame.payload,
          .decode_time = decode_span.start - later_frame_count * hidden_frame_duration,
          .presentation_time = presentation_time,
          .duration = later_frame_count == 0 ? decode_span.end - decode_span.start : hidden_frame_duration,
          .is_keyframe = frame.has_flag(unit_flags::keyframe)};
}

std::span<const uint8_t> get_silent_frame(const AacFormat& format) {
  if (format.channel_configuration == 1) return mono_silence;
  if (format.channel_configuration == 2) return stereo_silence;
  return {};
}

std::array<uint8_t, 2> encode_audio_configuration(const AacFormat& format) {
  return {static_cast<uint8_t>(format.object_type << 3 | format.sample_rate_index >> 1),
          static_cast<uint8_t>(format.sample_rate_index << 7 | format.channel_configuration << 3)};
}

bool has_caption_text(const Unit& caption) {
  // The track of an unsupported language passes its input on, which is audio.
  return !caption.payload.empty() &&
         !(caption.has_flag(unit_flags::untranslated) && starts_with_adts_sync_word(caption.payload));
}

std::string get_video_codec_name(const Bytes& header) {
  // The box type is followed by a version byte, the profile, its constraints and the level.
  const size_t offset = header.as_text().find("avcC");
  if (offset == std::string_view::npos || offset + 8 > header.size()) {
    throw std::runtime_error("the keyframe has no sequence parameter set");
  }
  const uint8_t* box = header.data() + offset;
  return fmt::format("avc3.{:02x}{:02x}{:02x}", box[5], box[6], box[7]);
}

std::string get_audio_codec_name(const AacFormat& format) {
  return fmt::format("mp4a.40.{}", format.object_type);
}

}  // namespace tracksplit
