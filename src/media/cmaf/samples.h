#pragma once

// What HLS parts and per-frame fragments have in common.

#include "media/aac/adts.h"
#include "media/cmaf/cmaf_muxer.h"
#include "media/cmaf/media_time.h"

namespace tracksplit {

/// Decode times precede timestamps by this much, because a raw B-frame is presented before its timestamp.
inline constexpr Duration reorder_delay = 150ms;
/// Rounds to two ticks of the 90 kHz timescale. Such samples start one or two ticks apart, and a browser that
/// sees a step of over twice a sample's duration discards the video up to the next keyframe.
inline constexpr Duration hidden_frame_duration = 17us;
/// From hidden frames to the next shown one. Chromium drops a frame that follows another within 1 ms, and
/// keeps showing the first.
inline constexpr Duration replay_margin = 1100us;

/// Returns a black keyframe in Annex B. Consecutive ones need consecutive indexes.
std::span<const uint8_t> get_black_frame(uint64_t index);
/// `frame` precedes `later_frame_count` frames in a bundle that is decoded during `decode_span`. A frame from
/// before `first_shown_time` has been shown already, so it is presented just before that time.
MediaSample make_video_sample(const Unit& frame, int64_t later_frame_count, MediaSpan decode_span,
                              Duration first_shown_time);

/// Returns a raw AAC frame; empty for more than two channels.
std::span<const uint8_t> get_silent_frame(const AacFormat& format);
/// Returns the AudioSpecificConfig.
std::array<uint8_t, 2> encode_audio_configuration(const AacFormat& format);

bool has_caption_text(const Unit& caption);

/// RFC 6381 names. The first throws std::runtime_error if `header` has no sequence parameter set.
std::string get_video_codec_name(const Bytes& header);
std::string get_audio_codec_name(const AacFormat& format);

}  // namespace tracksplit
