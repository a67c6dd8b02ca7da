#pragma once

#include "media/gateway/access_unit_builder.h"

namespace tracksplit {

/// Extracts the first video and the first audio stream of the first program of an MPEG transport stream.
/// After lost packets it drops the damaged frames.
class TransportStreamParser {
 public:
  explicit TransportStreamParser(MediaFrameHandler on_frame) : on_frame_(std::move(on_frame)) {}

  /// Throws MediaError for an unsupported codec, or input that is no transport stream.
  void add_input(ByteSpan input);
  /// Emits the last video frame, if it looks complete.
  void finish_stream();
  /// Does the same once video has paused for a few calls. Without audio, nothing else shows that a
  /// still picture is complete before the next one starts.
  void handle_tick();
  /// Returns whether packets were lost since the previous call.
  bool take_packet_loss() { return std::exchange(has_packet_loss_, false); }

 private:
  struct Table {
    std::optional<uint16_t> pid;
    std::vector<uint8_t> section;
  };
  struct ElementaryStream {
    std::optional<uint16_t> pid;
    Codec codec = Codec::h264;
    Bytes configuration;
    std::optional<uint8_t> continuity_counter;
    /// Empty until the next packet with the unit start flag.
    std::vector<uint8_t> pes_packet;
    bool is_last_packet_padded = false;
  };

  void parse_packet(ByteSpan packet);
  /// Returns true when `table.section` is complete.
  static bool assemble_section(Table& table, bool is_start, ByteSpan payload);
  void parse_program_association(uint8_t* section);
  void parse_program_map(uint8_t* section);
  void assemble_pes_packet(Source source, ByteSpan packet, ByteSpan payload);
  void discard_damaged_data(Source source);
  void parse_pes_packet(Source source);
  void emit_audio_frames(ByteSpan payload, std::optional<Duration> time);

  MediaFrameHandler on_frame_;
  std::string partial_packet_;
  Table program_association_{.pid = 0};
  Table program_map_;
  PerSource<ElementaryStream> streams_;
  TimestampUnwrapper timestamps_{33};
  AccessUnitBuilder access_units_;
  uint64_t ticks_since_video_ = 0;
  bool has_lost_video_ = false;
  bool has_packet_loss_ = false;
  /// The audio that has arrived since the last packet of video.
  std::optional<Duration> video_silence_;
  Duration last_audio_time_{};
  /// An ADTS frame that continues in the next PES packet.
  std::string partial_audio_frame_;
  bool is_audio_aligned_ = false;
  Duration next_audio_time_{};
};

}  // namespace tracksplit
