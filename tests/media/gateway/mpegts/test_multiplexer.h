#pragma once

#include <random>

#include "media/gateway/mpegts/reference_demuxer.h"

namespace tracksplit {

/// Choices that ISO/IEC 13818-1 leaves to a multiplexer.
struct MultiplexerOptions {
  struct Packing {
    /// A PES packet starts with each frame.
    bool is_aligned = true;
    /// At most one frame starts in a PES packet, so each has a PTS.
    bool has_all_times = true;
    size_t max_payload_size = 60'000;
  };
  enum class OtherProgram : uint8_t { none, later, earlier_without_media, earlier_and_absent };

  PerSource<Packing> packing;
  uint8_t video_stream_type = 0x1b;
  bool has_video_length = true;
  size_t pes_header_stuffing_size = 0;
  /// Packets are also stuffed inside PES packets, and null packets lie between them.
  bool has_random_stuffing = false;
  OtherProgram other_program = OtherProgram::none;
  /// The map tables share one PID and its packets.
  bool shares_map_pid = false;
  bool has_two_association_sections = false;
  /// Of the descriptors of each map table.
  size_t descriptor_size = 0;
};

/// Multiplexes `frames` with `reference_pids`.
std::string multiplex_frames(const ReferenceFrames& frames, const MultiplexerOptions& options,
                             std::mt19937& random);

}  // namespace tracksplit
