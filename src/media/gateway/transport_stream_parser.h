#pragma once

#include "media/gateway/access_unit_builder.h"
#include "media/gateway/transport_packet_splitter.h"

namespace tracksplit {

/// Extracts the first video and the first audio stream of the first program of an MPEG transport stream.
/// After lost packets it drops the damaged frames.
class TransportStreamParser {
 public:
  explicit TransportStreamParser(MediaFrameHandler on_frame);
  TransportStreamParser(const TransportStreamParser&) = delete;
  TransportStreamParser& operator=(const TransportStreamParser&) = delete;

  /// `input` holds whole datagrams. Throws MediaError for an unsupported codec, or input that is no transport
  /// stream.
  void add_input(ByteSpan input);
  /// Emits the last video frame, if it looks complete.
  void finish_stream();
  /// Does the same once video has paused for a few calls. Without audio, nothing else shows that a
  /// still picture is complete before the next one starts.
  void handle_tick();
  /// Returns whether packets were lost since the previous call.
  bool take_packet_loss() { return std::exchange(has_packet_loss_, false); }
  /// The stream has no audio, and the sender may hold the end of its picture until the next one.
  bool awaits_end_of_slide() const { return !streams_.audio.pid && !streams_.video.pes_packet.empty(); }

 private:
  /// Of the last packet of a PID that had a payload.
  struct Continuity {
    std::optional<uint8_t> counter;
    std::string payload;

    /// Section 2.4.3.3 of ISO/IEC 13818-1 allows a packet to be sent twice.
    bool is_duplicate(uint8_t new_counter, ByteSpan new_payload) const;
  };
  struct Table {
    std::optional<uint16_t> pid;
    Continuity continuity;
    std::vector<uint8_t> section;
  };
  struct ElementaryStream {
    std::optional<uint16_t> pid;
    Codec codec = Codec::h264;
    Bytes configuration;
    Continuity continuity;
    /// Empty until the next packet with the unit start flag.
    std::vector<uint8_t> pes_packet;
    bool is_last_packet_padded = false;
    /// The multiplexer also stuffs packets that do not end a PES packet.
    bool has_inner_stuffing = false;
    /// The continuity counter jumped between the previous PES packet and `pes_packet`.
    bool has_counter_jump = false;
    /// Of the decode times.
    Duration last_time{};
    Duration last_step{};

    bool has_end_stuffing() const { return is_last_packet_padded && !has_inner_stuffing; }
  };

  bool is_sender_drained() const;
  /// Emits the open video PES packet before the next one has started.
  void close_video_packet();
  void handle_sync_loss();
  void parse_packet(ByteSpan packet);
  /// Returns true when `table.section` is complete.
  static bool assemble_section(Table& table, bool is_start, ByteSpan payload);
  void parse_program_association(uint8_t* section);
  void parse_program_map(uint8_t* section);
  void handle_counter_jump(Source source, bool is_start);
  void assemble_pes_packet(Source source, ByteSpan packet, ByteSpan payload);
  void discard_damaged_data(Source source);
  void parse_pes_packet(Source source);
  /// Returns the step from the previous PES packet.
  Duration record_decode_time(Source source, Duration time);
  void emit_audio_frames(ByteSpan payload, std::optional<Duration> time);

  MediaFrameHandler on_frame_;
  TransportPacketSplitter splitter_;
  /// The greatest common divisor of the inputs' sizes. At most one packet if the sender flushes its
  /// datagrams.
  size_t datagram_size_ = 0;
  /// FFmpeg flushes after each picture, which the sizes do not show if the first fills its datagram.
  bool is_from_ffmpeg_ = false;
  /// A PES packet has continued after it was emitted.
  bool has_truncated_video_ = false;
  Table program_association_{.pid = 0};
  Table program_map_;
  PerSource<ElementaryStream> streams_;
  TimestampUnwrapper timestamps_{33};
  AccessUnitBuilder access_units_;
  uint64_t ticks_since_video_ = 0;
  uint64_t inputs_since_video_ = 0;
  bool is_video_closed_early_ = false;
  bool has_lost_video_ = false;
  bool has_packet_loss_ = false;
  /// The audio that has arrived since the last packet of video.
  std::optional<Duration> video_silence_;
  /// An ADTS frame that continues in the next PES packet.
  std::string partial_audio_frame_;
  bool is_audio_aligned_ = false;
  Duration next_audio_time_{};
};

}  // namespace tracksplit
