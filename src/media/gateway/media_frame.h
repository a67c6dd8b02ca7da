#pragma once

#include <functional>
#include <optional>
#include <span>
#include <stdexcept>

#include "base/core/cue.h"
#include "base/core/picture_size.h"
#include "base/core/unit.h"

namespace tracksplit {

using ByteSpan = std::span<const uint8_t>;

/// The encoder's stream is malformed or unsupported. The text is reported to the encoder where possible.
class MediaError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class Codec : uint8_t {
  /// These two in Annex B.
  h264,
  hevc,
  av1,
  vp9,
  mpeg2_video,
  mpeg4_video,
  sorenson_h263,
  /// In ADTS, unless the frame has a configuration.
  aac,
  aac_latm,
  mpeg_audio,
  ac3,
  dts,
  opus,
  flac,
  smpte_302m,
  pcm_u8,
  pcm_s16,
  pcm_alaw,
  pcm_mulaw,
  adpcm,
  nellymoser,
  speex,
  vp8,
};

/// Timed metadata in an encoder's stream.
struct EncoderCue {
  CueKind kind = CueKind::cue_point;
  std::string data;
  /// On the encoder's clock, or in a MediaFrame relative to its decode time. Empty means the next frame.
  std::optional<Duration> time;
};

using EncoderCueHandler = std::function<void(EncoderCue)>;
/// Of an MPEG transport stream.
using TransportTicks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;

/// One picture, or a piece of audio, with the encoder's timestamps.
struct MediaFrame {
  Source source = Source::video;
  Codec codec = Codec::h264;
  /// An H.264 IDR picture with its parameter sets.
  bool is_keyframe = false;
  /// A decoder can start here, though it may need further frames for its first picture.
  bool is_recovery_point = false;
  /// Earlier frames, to which this one may refer, are missing.
  bool follows_loss = false;
  /// The frame repeats the previous picture at a time for which the encoder may still send one.
  bool is_repeated = false;
  Duration decode_time{};
  /// Presentation time less decode time.
  Duration composition_offset{};
  Bytes payload;
  /// The largest of the H.264 sequence parameter sets in `payload`.
  std::optional<PictureSize> picture_size;
  /// For audio whose payload does not describe itself: the codec's own header, or these two numbers.
  Bytes configuration;
  int32_t sample_rate = 0;
  int32_t channel_count = 0;
  /// See CueQueue.
  std::vector<EncoderCue> cues;

  Duration get_presentation_time() const { return decode_time + composition_offset; }
};

using MediaFrameHandler = std::function<void(MediaFrame)>;

/// Bounds each queue of one connection's frames.
inline constexpr size_t max_queued_media_size = 64 * 1024 * 1024;

/// Extends a counter that wraps at `bit_count` bits to the value nearest to the previous one.
class TimestampUnwrapper {
 public:
  explicit TimestampUnwrapper(int bit_count) : bit_count_(bit_count) {}

  int64_t unwrap(uint64_t value) {
    last_ = last_ ? *last_ + extend_sign(value - static_cast<uint64_t>(*last_), bit_count_) : value;
    // Only a forged stream gets this far; starting over keeps later arithmetic from overflowing.
    if (std::abs(*last_) > max_magnitude) last_ = value;
    return *last_;
  }

  int64_t get_last_value() const { return last_.value_or(0); }

  static int64_t extend_sign(uint64_t value, int bit_count) {
    return static_cast<int64_t>(value << (64 - bit_count)) >> (64 - bit_count);
  }

 private:
  static constexpr int64_t max_magnitude = int64_t{1} << 48;

  int bit_count_;
  std::optional<int64_t> last_;
};

}  // namespace tracksplit
