#pragma once

#include "media/whip/opus_gap_filler.h"
#include "media/whip/reception_statistics.h"
#include "media/whip/sdp.h"
#include "media/whip/track_aligner.h"
#include "media/whip/transport_feedback.h"
#include "media/whip/video_depacketizer.h"

namespace tracksplit::whip {

/// Turns the decrypted RTP and RTCP of one sender into frames on one timeline, and produces the feedback that
/// repairs losses and controls its bitrate. It does no I/O. All methods throw MediaError.
class MediaReceiver {
 public:
  struct Handlers {
    MediaFrameHandler on_frame;
    std::function<void(std::string packet)> send_rtcp;
    /// Video has frozen until the next keyframe.
    std::function<void()> on_video_loss;
  };

  /// Between two calls of handle_tick.
  static constexpr Duration tick_interval = 20ms;

  MediaReceiver(const Offer& offer, Handlers handlers);
  MediaReceiver(const MediaReceiver&) = delete;
  MediaReceiver& operator=(const MediaReceiver&) = delete;

  /// Ignores a malformed packet.
  void add_packet(ByteSpan packet, Instant arrival_time);
  void handle_tick(Instant now);
  /// Emits the frames that wait for missing packets.
  void flush(Instant now);

 private:
  struct Stream {
    explicit Stream(const Track& offered);

    Track track;
    /// That of the first packet. Further layers of a simulcast are ignored.
    std::optional<uint32_t> ssrc;
    ReorderBuffer buffer;
    ReceptionStatistics statistics;
  };

  void add_rtp_packet(RtpPacket packet, Instant arrival_time);
  void start_stream(Stream& stream, uint32_t ssrc, Instant now);
  void add_sender_report(const SenderReport& report, Instant arrival_time);
  void emit_frames(Instant now);
  void handle_video_frame(MediaFrame frame, const OrderedPacket& first_packet);
  void request_packets(Stream& stream, Instant now);
  void request_keyframe(const Stream& stream, Instant now);
  void request_sender_report(const Stream& stream) const;
  void send_reports(Instant now);
  void send_feedback(const std::string& packet) const;

  Handlers handlers_;
  bool has_reduced_size_rtcp_;
  uint8_t transport_sequence_id_ = 0;
  std::vector<Stream> streams_;
  /// ffmpeg sends the first report of a stream before its first packet.
  std::vector<SenderReport> early_reports_;
  TrackAligner aligner_;
  std::optional<VideoDepacketizer> video_;
  OpusGapFiller audio_;
  TransportFeedback transport_feedback_;
  /// Until this time, the first frames wait for the sender's reports.
  std::optional<Instant> start_deadline_;
  /// The arrival time of the last frame at which a decoder can start.
  std::optional<Instant> last_keyframe_time_;
  Instant next_keyframe_request_time_;
  Instant next_feedback_time_;
  Instant next_report_time_;
};

}  // namespace tracksplit::whip
