#pragma once

#include <array>

#include "base/core/bytes.h"
#include "base/core/time.h"

namespace tracksplit {

enum class Source : uint8_t { video = 0, audio = 1 };
inline constexpr std::array all_sources{Source::video, Source::audio};

template <class Value>
struct PerSource {
  Value video{};
  Value audio{};

  Value& operator[](Source source) { return source == Source::video ? video : audio; }
  const Value& operator[](Source source) const { return source == Source::video ? video : audio; }
  bool operator==(const PerSource&) const = default;
};

namespace unit_flags {
/// Decodable without earlier units.
inline constexpr uint8_t keyframe = 1;
/// Input for the decoder only: it rebuilds state and is neither processed nor shown.
inline constexpr uint8_t decode_only = 2;
/// At least one stage passed this unit through unprocessed.
inline constexpr uint8_t fallback = 4;
/// The payload was removed because a privacy stage fell back.
inline constexpr uint8_t withheld = 8;
/// The language has no translator, so the audio is in the source language.
inline constexpr uint8_t untranslated = 16;
/// The unit's own picture is missing, and it repeats an earlier one.
inline constexpr uint8_t repeated = 32;
/// The next result belongs to the same sentence, so both are decided together. Viewers never get this flag.
inline constexpr uint8_t continued = 64;
/// The flags that a publisher may set.
inline constexpr uint8_t published = keyframe | repeated;
/// The flags that a stage may set on its result.
inline constexpr uint8_t stage_result = keyframe | untranslated | repeated;
}  // namespace unit_flags

inline constexpr size_t max_payload_size = 4 * 1024 * 1024;
/// These two bound a replay after a failure, and the bundle that starts a fallback span.
inline constexpr uint32_t max_gop_frame_count = 1200;
inline constexpr uint64_t max_gop_size = 48 * 1024 * 1024;
/// Of an analyser's result for one frame.
inline constexpr size_t max_annotation_size = 64 * 1024;
inline constexpr Duration max_unit_duration = 10s;
/// The most units that a sentence stage can ask to have replayed, about 40 s of audio.
inline constexpr uint16_t max_replay_unit_count = 2048;
/// Bounds timestamps so that sums of a few of them cannot overflow.
inline constexpr Duration max_timestamp_magnitude{int64_t{1} << 60};
/// The largest source-time distance between paired audio and video.
inline constexpr Duration max_skew = 40ms;

/// One video frame or audio packet.
struct Unit {
  Source source = Source::video;
  uint8_t flags = 0;
  /// Consecutive per source within a publisher session.
  uint64_t sequence = 0;
  /// Strictly increasing per source. With B-frames, the n-th unit in decode order carries the n-th smallest
  /// presentation time, which is the time of the n-th frame that a processor emits.
  SourceTime timestamp;
  /// Presentation time of this payload less `timestamp`; nonzero only for raw B-frame video.
  int32_t presentation_offset_us = 0;
  uint32_t duration_us = 0;
  /// CRC-32C of `payload`.
  uint32_t checksum = 0;
  Bytes payload;

  bool has_flag(uint8_t flag) const { return (flags & flag) != 0; }
  Duration get_duration() const { return Duration(duration_us); }
  bool operator==(const Unit&) const = default;
};

}  // namespace tracksplit
