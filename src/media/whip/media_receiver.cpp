#include "media/whip/media_receiver.h"

#include <algorithm>

#include "media/whip/srtp_session.h"

namespace tracksplit::whip {
namespace {

/// Below the 750 ms after which the gateway repeats the last picture.
constexpr Duration repair_timeout = 600ms;
/// For a stream without retransmissions.
constexpr Duration reorder_timeout = 40ms;
/// Until a sender has reacted to the feedback, and the queue of its link has drained.
constexpr Duration congestion_duration = 400ms;
constexpr Duration first_report_timeout = 300ms;
constexpr size_t max_early_report_count = 4;
/// A browser sends a keyframe only on request, and a processor or a viewer needs one to start.
constexpr Duration keyframe_interval = 1900ms;
constexpr Duration keyframe_request_interval = 500ms;
constexpr Duration feedback_interval = 50ms;
constexpr Duration report_interval = 250ms;
/// The sequence number with which the payload of a retransmission starts (RFC 4588).
constexpr size_t original_sequence_size = 2;

}  // namespace

MediaReceiver::Stream::Stream(const Track& offered)
    : track(offered),
      buffer(offered.has_nack ? repair_timeout : reorder_timeout),
      statistics(get_clock_rate(offered.source)) {}

MediaReceiver::MediaReceiver(const Offer& offer, Handlers handlers)
    : handlers_(std::move(handlers)),
      has_reduced_size_rtcp_(offer.has_reduced_size_rtcp),
      streams_(offer.tracks.begin(), offer.tracks.end()),
      audio_(handlers_.on_frame),
      transport_feedback_([this](const std::string& packet) { send_feedback(packet); }) {
  for (const Track& track : offer.tracks) {
    transport_sequence_id_ = std::max(transport_sequence_id_, track.transport_sequence_id);
    if (track.source == Source::video)
      video_.emplace(track.codec, std::bind_front(&MediaReceiver::handle_video_frame, this));
  }
}

void MediaReceiver::add_packet(ByteSpan packet, Instant arrival_time) {
  std::optional<RtpPacket> parsed;
  std::vector<SenderReport> reports;
  try {
    if (is_rtcp(packet)) {
      reports = parse_sender_reports(packet);
    } else {
      parsed = parse_rtp_packet(packet, transport_sequence_id_);
    }
  } catch (const MediaError&) {
    return;
  }
  if (parsed) add_rtp_packet(std::move(*parsed), arrival_time);
  for (const SenderReport& report : reports) add_sender_report(report, arrival_time);
  emit_frames(arrival_time);
}

void MediaReceiver::add_rtp_packet(RtpPacket packet, Instant arrival_time) {
  if (packet.transport_sequence)
    transport_feedback_.add_arrival(packet.ssrc, *packet.transport_sequence, arrival_time);
  for (Stream& stream : streams_) {
    if (packet.payload_type == stream.track.retransmission_payload_type) {
      // Padding, with which senders probe the bandwidth.
      if (packet.payload.size() < original_sequence_size || !stream.ssrc) return;
      packet.sequence = packet.payload.data()[0] << 8 | packet.payload.data()[1];
      packet.payload.remove_prefix(original_sequence_size);
      return stream.buffer.add_packet(std::move(packet), arrival_time);
    }
    if (packet.payload_type != stream.track.payload_type || (!stream.ssrc && packet.payload.empty()))
      continue;
    if (!stream.ssrc) start_stream(stream, packet.ssrc, arrival_time);
    if (packet.ssrc != stream.ssrc) return;
    stream.statistics.add_packet(packet, arrival_time);
    return stream.buffer.add_packet(std::move(packet), arrival_time);
  }
}

void MediaReceiver::start_stream(Stream& stream, uint32_t ssrc, Instant now) {
  stream.ssrc = ssrc;
  if (!start_deadline_) start_deadline_ = now + (streams_.size() > 1 ? first_report_timeout : 0us);
  for (const SenderReport& report : early_reports_) {
    if (report.ssrc == ssrc) aligner_.add_report(stream.track.source, report);
  }
  request_sender_report(stream);
}

void MediaReceiver::add_sender_report(const SenderReport& report, Instant arrival_time) {
  const auto stream = std::ranges::find(streams_, report.ssrc, &Stream::ssrc);
  if (stream != streams_.end()) {
    aligner_.add_report(stream->track.source, report);
    stream->statistics.add_sender_report(report, arrival_time);
  } else if (early_reports_.size() < max_early_report_count) {
    early_reports_.push_back(report);
  }
}

void MediaReceiver::emit_frames(Instant now) {
  const bool has_reports = aligner_.has_report(Source::audio) && aligner_.has_report(Source::video);
  if (!has_reports && now < start_deadline_) return;
  for (Stream& stream : streams_) {
    while (std::optional<OrderedPacket> ordered = stream.buffer.take_packet(now)) {
      if (stream.track.source == Source::audio) {
        if (ordered->packet.payload.empty()) continue;
        const Duration time =
            aligner_.align_frame(Source::audio, ordered->packet.timestamp, ordered->arrival_time);
        audio_.add_packet(std::move(ordered->packet.payload), time);
      } else {
        if (ordered->follows_gap && last_keyframe_time_) handlers_.on_video_loss();
        video_->add_packet(std::move(*ordered));
      }
    }
  }
}

void MediaReceiver::handle_video_frame(MediaFrame frame, const OrderedPacket& first_packet) {
  if (frame.is_recovery_point) last_keyframe_time_ = first_packet.arrival_time;
  frame.decode_time =
      aligner_.align_frame(Source::video, first_packet.packet.timestamp, first_packet.arrival_time);
  handlers_.on_frame(std::move(frame));
}

void MediaReceiver::handle_tick(Instant now) {
  emit_frames(now);
  for (Stream& stream : streams_) {
    if (!stream.ssrc) continue;
    if (stream.track.has_nack) request_packets(stream, now);
    if (stream.track.has_picture_loss_indication) request_keyframe(stream, now);
  }
  if (now >= next_feedback_time_) {
    next_feedback_time_ = now + feedback_interval;
    transport_feedback_.send_report();
  }
  if (now >= next_report_time_) {
    next_report_time_ = now + report_interval;
    send_reports(now);
  }
}

void MediaReceiver::flush(Instant now) { emit_frames(now + repair_timeout); }

void MediaReceiver::request_packets(Stream& stream, Instant now) {
  // Retransmissions would occupy the link for longer than `repair_timeout`, and delay the keyframe.
  if (stream.track.source == Source::video && stream.track.has_picture_loss_indication &&
      stream.buffer.is_congested(now))
    stream.buffer.suspend_repairs(now + congestion_duration);
  const std::vector<uint16_t> sequences = stream.buffer.take_requests(now);
  if (!sequences.empty()) send_feedback(encode_nack(*stream.ssrc, sequences));
}

void MediaReceiver::request_keyframe(const Stream& stream, Instant now) {
  if (stream.track.source != Source::video || now < next_keyframe_request_time_) return;
  // The converter adds its own keyframes to VP8.
  const bool is_due = stream.track.codec == Codec::h264 && last_keyframe_time_ &&
                      now - *last_keyframe_time_ >= keyframe_interval;
  if (!is_due && !video_->needs_keyframe()) return;
  // A keyframe may be waiting for a repair, so only a frozen picture justifies an early second request.
  next_keyframe_request_time_ =
      now + (video_->needs_keyframe() ? keyframe_request_interval : keyframe_interval / 2);
  send_feedback(encode_feedback(FeedbackType::picture_loss, *stream.ssrc));
}

// Unless asked, browsers report on audio only every 5 s, and the samples that a busy device drops meanwhile
// add up to skew.
void MediaReceiver::request_sender_report(const Stream& stream) const {
  if (stream.ssrc && (stream.track.source == Source::audio || !aligner_.has_report(stream.track.source)))
    send_feedback(encode_feedback(FeedbackType::sender_report_request, *stream.ssrc));
}

void MediaReceiver::send_reports(Instant now) {
  std::vector<ReportBlock> blocks;
  for (Stream& stream : streams_) {
    if (const std::optional<ReportBlock> block = stream.statistics.take_report_block(now))
      blocks.push_back(*block);
    request_sender_report(stream);
  }
  handlers_.send_rtcp(encode_receiver_report(blocks));
}

// ffmpeg reads a NACK only if it is alone in its datagram.
void MediaReceiver::send_feedback(const std::string& packet) const {
  handlers_.send_rtcp(has_reduced_size_rtcp_ ? packet : encode_receiver_report({}) + packet);
}

}  // namespace tracksplit::whip
