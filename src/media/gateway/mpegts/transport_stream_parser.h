#pragma once

#include "media/gateway/mpegts/audio_splitter.h"
#include "media/gateway/mpegts/cue_parser.h"
#include "media/gateway/mpegts/picture_splitter.h"
#include "media/gateway/mpegts/program_selector.h"
#include "media/gateway/mpegts/transport_packet_splitter.h"

namespace tracksplit {

/// Extracts one video stream, one audio stream and their cues from an MPEG transport stream. After lost
/// packets it drops the damaged frames. journal/transport-stream.md says why this is not libavformat's
/// demultiplexer.
class TransportStreamParser {
 public:
  explicit TransportStreamParser(MediaFrameHandler on_frame, EncoderCueHandler on_cue = nullptr);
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
  /// Returns whether pictures without a PTS were dropped since the previous call.
  bool take_missing_times() { return video_ && video_->take_missing_times(); }
  /// The stream has no audio, and the sender may hold the end of its picture until the next one.
  bool awaits_end_of_slide() const { return !audio_ && video_ && video_->has_open_picture(); }

 private:
  static constexpr int timestamp_bit_count = 33;

  /// Of the last packet of a PID that had a payload.
  struct Continuity {
    std::optional<uint8_t> counter;
    std::string payload;
  };
  /// Of a stream's current PES packet. It is absent at the start and after a loss, and complete once it has
  /// its declared length.
  enum class PesState : uint8_t { absent, header, payload, complete };
  struct ElementaryStream {
    std::optional<StreamDescription> description;
    Continuity continuity;
    PesState state = PesState::absent;
    std::string header;
    std::optional<size_t> declared_size;
    size_t payload_size = 0;
    bool is_last_packet_padded = false;
    /// The multiplexer also stuffs packets that do not end a PES packet.
    bool has_inner_stuffing = false;
    /// The continuity counter has jumped between two PES packets, and no decode time has followed yet.
    bool has_counter_jump = false;
    /// Of the decode times.
    Duration last_time{};
    Duration last_step{};

    bool is_packet_complete() const {
      return state == PesState::complete ||
             (state == PesState::payload && !declared_size && is_last_packet_padded && !has_inner_stuffing);
    }
  };

  /// Requires a video stream.
  bool is_picture_complete() const;
  bool is_sender_drained() const;
  void handle_sync_loss();
  void parse_packet(ByteSpan packet);
  void update_streams();
  void handle_counter_jump(Source source, bool is_start);
  /// Emits what is complete, and drops the rest.
  void discard_damaged_data(Source source);
  void parse_media_payload(Source source, ByteSpan packet, ByteSpan payload);
  /// Returns the part of `payload` that follows the header.
  ByteSpan parse_pes_header(Source source, ByteSpan payload);
  void record_decode_time(Source source, Duration time);
  void emit_video_frame(MediaFrame frame);

  MediaFrameHandler on_frame_;
  /// Decided by the first input.
  std::optional<bool> is_rtp_;
  TransportPacketSplitter splitter_;
  ProgramSelector programs_;
  std::map<uint16_t, Continuity> table_continuities_;
  PerSource<ElementaryStream> streams_;
  /// Each exists while its stream has a description.
  std::optional<PictureSplitter> video_;
  std::optional<AudioSplitter> audio_;
  TimestampUnwrapper timestamps_{timestamp_bit_count};
  CueParser cues_;
  /// The greatest common divisor of the inputs' sizes. At most one packet if the sender flushes its
  /// datagrams.
  size_t datagram_size_ = 0;
  /// FFmpeg flushes after each picture, which the sizes do not show if the first fills its datagram.
  bool is_from_ffmpeg_ = false;
  /// A picture has continued after it was emitted.
  bool has_truncated_video_ = false;
  bool is_picture_after_counter_jump_ = false;
  bool has_packet_loss_ = false;
  uint64_t ticks_since_video_ = 0;
  uint64_t inputs_since_video_ = 0;
  /// The audio that has arrived since the last packet of video.
  std::optional<Duration> video_silence_;
};

}  // namespace tracksplit
