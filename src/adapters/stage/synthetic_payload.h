#pragma once

// Pure functions that define all synthetic payloads. Each payload is the keystream of a 64-bit key, so a
// checker recomputes it from the seed:
//
//   source payload = keystream(derive_source_key(seed, channel_name, source, sequence))
//   input digest   = audio: checksum of the input payload
//                    video: advance_decoder_state(...) over the source frames since the source keyframe
//   result payload = keystream(derive_result_key(track_key, epoch, input digest)), of the input's size
//
// The input of a downstream stage is the result of its upstream stage, or that stage's input if it fell back.
// A video result has the keyframe flag if its source frame has it or if it is the first result of its lease.
//
// A lane's annotation is its input digest, as 8 bytes, and is the input digest of the stage that reads it. So
// a split track has the results of a whole one exactly if every frame got the annotation of its own lane.

#include <span>
#include <string_view>

#include "base/core/hash.h"
#include "base/core/identifiers.h"
#include "base/core/unit.h"

namespace tracksplit {

uint64_t derive_source_key(uint64_t seed, std::string_view channel_name, Source source, uint64_t sequence);

/// Identifies one stage of one channel. `track_name` is TrackConfig::name, such as "translate.es".
uint64_t derive_track_key(uint64_t seed, std::string_view channel_name, std::string_view track_name);

/// Returns the decoder state after a source frame. A keyframe ignores `previous_state`.
constexpr uint64_t advance_decoder_state(uint64_t previous_state, bool is_keyframe, uint32_t frame_checksum) {
  return combine_keys(is_keyframe ? 0 : previous_state, frame_checksum);
}

/// The input digest of a frame whose analysis is missing.
inline constexpr uint64_t missing_analysis_digest = 0;

constexpr uint64_t derive_result_key(uint64_t track_key, Epoch epoch, uint64_t input_digest) {
  return combine_keys(combine_keys(track_key, uint64_t{to_integer(epoch.term)} << 32 | epoch.counter),
                      input_digest);
}

/// Overwrites `output` with the keystream of `key`. A shorter output is a prefix of a longer one.
void fill_keystream(uint64_t key, std::span<uint8_t> output);

/// Returns the first `size` bytes of the keystream of `key`.
Bytes generate_payload(uint64_t key, size_t size);

/// Equals `payload == generate_payload(key, payload.size())`, without the allocation.
bool matches_keystream(uint64_t key, std::span<const uint8_t> payload);

/// Equals `compute_checksum(generate_payload(key, size))`, without the allocation.
uint32_t compute_keystream_checksum(uint64_t key, size_t size);

}  // namespace tracksplit
