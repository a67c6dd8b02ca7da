#include "media/gateway/rtmp_session.h"

#include <algorithm>

#include "media/gateway/amf.h"
#include "media/gateway/cue_point.h"
#include "media/gateway/stream_name.h"

namespace tracksplit {
namespace {

constexpr uint8_t rtmp_version = 3;
constexpr size_t handshake_packet_size = 1536;
constexpr uint8_t dynamic_bandwidth_limit = 2;
constexpr uint32_t media_stream_id = 1;
constexpr uint64_t stream_begin_event = 0;
constexpr uint64_t ping_request_event = 6;
constexpr uint64_t ping_response_event = 7;
/// A largest frame, and audio interleaved with it.
constexpr size_t max_buffered_size = max_payload_size + 64 * 1024;

std::string encode_result(double transaction_id) {
  return amf::encode_string("_result") + amf::encode_number(transaction_id);
}

std::string encode_notification(std::string_view name) {
  return amf::encode_string(name) + amf::encode_number(0) + amf::encode_null();
}

std::string encode_status(std::string_view level, std::string_view code, std::string_view description) {
  return amf::encode_object({{"level", amf::encode_string(level)},
                             {"code", amf::encode_string(code)},
                             {"description", amf::encode_string(description)}});
}

}  // namespace

void RtmpSession::add_input(ByteSpan input) {
  if (state_ == State::refused) return;
  received_size_ += input.size();
  if (!pending_input_.empty()) input = as_bytes(pending_input_.append(as_text(input)));
  while (state_ != State::refused && read_handshake(input)) {
    const std::optional<RtmpMessage> message = chunks_.read_message(input);
    if (!message) break;
    handle_message(*message);
  }
  pending_input_ = std::string(as_text(input));
  if (received_size_ - acknowledged_size_ >= acknowledgement_interval_) {
    acknowledged_size_ = received_size_;
    send_control(RtmpMessageType::acknowledgement, received_size_, 4);
  }
}

void RtmpSession::announce_start() {
  if (state_ != State::publishing) return;
  send_user_control(stream_begin_event, media_stream_id);
  send_status("status", "NetStream.Publish.Start", "Publishing.");
}

void RtmpSession::refuse_stream(std::string_view reason) {
  if (std::exchange(state_, State::refused) >= State::connected) {
    send_status("error", "NetStream.Publish.Rejected", reason);
  }
}

bool RtmpSession::read_handshake(ByteSpan& input) {
  if (state_ == State::awaiting_hello) {
    if (!input.empty() && input[0] != rtmp_version) {
      throw MediaError(fmt::format("unsupported RTMP version {}: expected {}", input[0], rtmp_version));
    }
    if (input.size() < 1 + handshake_packet_size) return false;
    // Zeros in the server's packet select the plain handshake, which has no digest.
    output_.push_back(rtmp_version);
    output_.append(handshake_packet_size, '\0').append(as_text(input.subspan(1, handshake_packet_size)));
    input = input.subspan(1 + handshake_packet_size);
    state_ = State::awaiting_hello_echo;
  }
  if (state_ == State::awaiting_hello_echo) {
    if (input.size() < handshake_packet_size) return false;
    input = input.subspan(handshake_packet_size);
    state_ = State::connected;
  }
  return true;
}

void RtmpSession::handle_message(const RtmpMessage& message) {
  BigEndianReader reader(as_bytes(message.body), "RTMP message");
  switch (message.type) {
    case RtmpMessageType::audio:
    case RtmpMessageType::video:
      return handle_media(message.type, message.timestamp_ms, reader.get_remaining_bytes());
    case RtmpMessageType::amf3_command:
      reader.read_bytes(1);  // A format selector; AMF0 values follow.
      [[fallthrough]];
    case RtmpMessageType::amf0_command:
      return handle_command(reader.get_remaining_bytes());
    case RtmpMessageType::amf3_data:
    case RtmpMessageType::amf0_data:
      return handle_data(message.timestamp_ms, reader.get_remaining_bytes());
    case RtmpMessageType::user_control:
      if (reader.read_integer(2) == ping_request_event) {
        send_user_control(ping_response_event, reader.read_integer(4));
      }
      return;
    case RtmpMessageType::window_size:
      // An encoder may stop sending until its window is acknowledged.
      acknowledgement_interval_ =
          std::clamp<uint64_t>(reader.read_integer(4), 1, max_acknowledgement_interval);
      return;
    case RtmpMessageType::aggregate:
      return handle_aggregate(message);
    default:
      return;
  }
}

void RtmpSession::handle_media(RtmpMessageType type, uint32_t timestamp_ms, ByteSpan body) {
  if (state_ == State::unpublished) return;
  if (state_ != State::publishing) throw MediaError("received media before the publish command");
  if (auto frame = type == RtmpMessageType::video ? flv_.parse_video_tag(body) : flv_.parse_audio_tag(body)) {
    frame->decode_time = std::chrono::milliseconds(timestamps_.unwrap(timestamp_ms));
    handlers_.on_frame(std::move(*frame));
  }
}

void RtmpSession::handle_data(uint32_t timestamp_ms, ByteSpan body) {
  if (state_ != State::publishing || !handlers_.on_cue) return;
  // The format selector of an AMF3 message; AMF0 values follow.
  if (!body.empty() && body[0] == 0) body = body.subspan(1);
  try {
    std::optional<std::string> data = parse_cue_point(body);
    if (!data) return;
    // Some encoders give every data message the time zero.
    const std::chrono::milliseconds time(TimestampUnwrapper(timestamps_).unwrap(timestamp_ms));
    handlers_.on_cue({CueKind::cue_point, std::move(*data),
                      timestamp_ms == 0 ? std::nullopt : std::optional<Duration>(time)});
  } catch (const MediaError&) {
    has_malformed_cue_ = true;
  }
}

// The body is a sequence of FLV tags, the first of which has the time of the message.
void RtmpSession::handle_aggregate(const RtmpMessage& message) {
  std::optional<uint32_t> offset_ms;
  for (BigEndianReader reader(as_bytes(message.body), "RTMP aggregate message"); !reader.empty();) {
    const auto type = static_cast<RtmpMessageType>(reader.read_integer(1));
    const size_t size = reader.read_integer(3);
    const uint32_t timestamp_ms = std::rotr(static_cast<uint32_t>(reader.read_integer(4)), 8);
    if (!offset_ms) offset_ms = message.timestamp_ms - timestamp_ms;
    reader.read_bytes(3);  // The stream id.
    const ByteSpan body = reader.read_bytes(size);
    reader.read_bytes(4);  // The size again.
    if (type == RtmpMessageType::video || type == RtmpMessageType::audio)
      handle_media(type, timestamp_ms + *offset_ms, body);
    if (type == RtmpMessageType::amf0_data) handle_data(timestamp_ms + *offset_ms, body);
  }
}

void RtmpSession::handle_command(ByteSpan body) {
  BigEndianReader reader(body, "RTMP command");
  const std::string_view name = amf::read_string(reader);
  if (name == "connect") {
    send_connect_result(amf::read_number(reader));
    application_ = amf::read_property(reader, "app");
  } else if (name == "createStream") {
    send_message(RtmpMessageType::amf0_command, encode_result(amf::read_number(reader)) + amf::encode_null() +
                                                    amf::encode_number(media_stream_id));
  } else if (name == "releaseStream" || name == "FCPublish") {
    // Neither has an effect, but some hardware encoders wait for the replies of Flash Media Server.
    if (const double transaction_id = amf::read_number(reader); transaction_id != 0)
      send_message(RtmpMessageType::amf0_command, encode_result(transaction_id) + amf::encode_null());
    if (name == "FCPublish") {
      send_message(RtmpMessageType::amf0_command,
                   encode_notification("onFCPublish") +
                       encode_status("status", "NetStream.Publish.Start", "Ready to publish."));
    }
  } else if (name == "publish") {
    if (state_ == State::publishing) throw MediaError("a connection can publish only one stream at a time");
    amf::read_number(reader);
    reader.read_bytes(1);  // The command object: null or undefined.
    handlers_.on_publish(join_rtmp_name(application_, amf::read_string(reader)));
    state_ = State::publishing;
    chunks_.set_max_buffered_size(max_buffered_size);
  } else if (name == "play") {
    throw MediaError("this port accepts only publishers; viewers use HLS on an edge");
  } else if (state_ == State::publishing &&
             (name == "FCUnpublish" || name == "deleteStream" || name == "closeStream")) {
    state_ = State::unpublished;
    handlers_.on_end();
  }
}

void RtmpSession::send_connect_result(double transaction_id) {
  send_control(RtmpMessageType::window_size, announced_window_size, 4);
  send_control(RtmpMessageType::set_peer_bandwidth, announced_window_size << 8 | dynamic_bandwidth_limit, 5);
  send_user_control(stream_begin_event, 0);
  send_message(RtmpMessageType::amf0_command,
               encode_result(transaction_id) +
                   amf::encode_object({{"fmsVer", amf::encode_string("FMS/3,0,1,123")},
                                       {"capabilities", amf::encode_number(31)}}) +
                   encode_status("status", "NetConnection.Connect.Success", "Connected."));
}

void RtmpSession::send_status(std::string_view level, std::string_view code, std::string_view description) {
  send_message(RtmpMessageType::amf0_command,
               encode_notification("onStatus") + encode_status(level, code, description), media_stream_id);
}

void RtmpSession::send_message(RtmpMessageType type, std::string body, uint32_t stream_id) {
  write_rtmp_message(output_, {.type = type, .stream_id = stream_id, .body = std::move(body)});
}

void RtmpSession::send_user_control(uint64_t event, uint32_t value) {
  send_control(RtmpMessageType::user_control, event << 32 | value, 6);
}

void RtmpSession::send_control(RtmpMessageType type, uint64_t value, size_t size) {
  std::string body;
  append_big_endian(body, value, size);
  send_message(type, std::move(body));
}

}  // namespace tracksplit
