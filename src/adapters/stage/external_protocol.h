#pragma once

// The protocol between a processor and a stage program, which docs/integrating/custom-stages.md describes.
// The program reads one line of JSON and then units from its standard input, and answers each unit in order
// on its standard output.

#include <cstdint>
#include <string_view>

namespace tracksplit {

inline constexpr int external_protocol_version = 1;

/// A stage of kind K runs the program of this name followed by K.
inline constexpr const char* stage_program_prefix = "tracksplit-stage-";

/// A program of this name followed by K serves all leases of kind K instead; see StageServer.
inline constexpr std::string_view stage_server_prefix = "tracksplit-server-";
inline constexpr int stage_server_protocol_version = 1;

/// Precedes each input payload. All fields are little-endian. If the start line has "has_annotations", a
/// uint32_t size and an annotation follow the payload.
struct ExternalInputHeader {
  uint32_t payload_size = 0;
  /// unit_flags::keyframe and unit_flags::decode_only; with annotations also `fallback` and `withheld`. For
  /// audio also external_restart_flag.
  uint32_t flags = 0;
  int64_t timestamp_us = 0;
  int32_t presentation_offset_us = 0;
  uint32_t duration_us = 0;
};
static_assert(sizeof(ExternalInputHeader) == 24);

/// Precedes each output payload. The answer to a decode-only unit is discarded.
struct ExternalOutputHeader {
  uint32_t payload_size = 0;
  /// unit_flags::stage_result or external_error_flag. A sentence stage adds unit_flags::continued, and a
  /// stage with "has_replay_count" in its start line adds that count.
  uint32_t flags = 0;
};
static_assert(sizeof(ExternalOutputHeader) == 8);

/// Bits 8 to 23 of an answer's flags are DecisionRecord::replay_count.
inline constexpr int external_replay_count_shift = 8;
inline constexpr uint32_t external_replay_count_mask = 0xffff << external_replay_count_shift;

/// In an answer, it requests notices of the publisher's pauses, which needs "has_bursty_input" in the start
/// line. In an input header, it marks such a notice, which has no payload and gets no answer.
inline constexpr uint32_t external_pause_flag = 0x40000000;

/// In an input header: this audio unit is the first of another publisher session, such as a restarted
/// encoder's. The timestamps do not show that, because the leader closes the gap between two sessions.
inline constexpr uint32_t external_restart_flag = 0x20000000;

/// The payload is an error message, and the stage has failed.
inline constexpr uint32_t external_error_flag = 0x80000000;

}  // namespace tracksplit
