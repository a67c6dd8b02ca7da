#pragma once

#include "media/gateway/flv_parser.h"
#include "media/gateway/rtmp_chunks.h"

namespace tracksplit {

/// The server side of one RTMP publisher, without I/O: bytes in, frames and reply bytes out.
class RtmpSession {
 public:
  /// A handler refuses the stream by throwing MediaError.
  struct Handlers {
    std::function<void(std::string_view stream_name)> on_publish;
    MediaFrameHandler on_frame;
    /// The encoder has ended its stream on purpose. It may publish another one.
    std::function<void()> on_end;
    /// Optional.
    EncoderCueHandler on_cue;
  };

  explicit RtmpSession(Handlers handlers) : handlers_(std::move(handlers)) {}

  /// Throws MediaError; the caller then calls refuse.
  void add_input(ByteSpan input);
  /// Answers the publish command, once the stream is known to be authorized.
  void announce_start();
  /// Tells the encoder why its stream is refused, and ignores all further input.
  void refuse_stream(std::string_view reason);
  void send_warning(std::string_view text) { send_status("warning", "NetStream.Publish.Warning", text); }
  /// Returns whether a truncated FLV tag has been dropped since the last call.
  bool take_truncation() { return flv_.take_truncation(); }
  /// Likewise for a malformed onCuePoint.
  bool take_malformed_cue() { return std::exchange(has_malformed_cue_, false); }
  /// Returns and clears the bytes to send.
  std::string take_output() { return std::exchange(output_, {}); }

 private:
  /// After `unpublished`, the encoder may publish again.
  enum class State : uint8_t {
    awaiting_hello,
    awaiting_hello_echo,
    connected,
    publishing,
    unpublished,
    refused
  };

  /// An encoder that has exited answers any message with a reset, which discards its unsent data, so one that
  /// has set no window is hardly ever acknowledged.
  static constexpr uint64_t max_acknowledgement_interval = 1'000'000'000;
  /// The window size and the bandwidth limit that this server announces. Encoders take either as the number
  /// of bytes that they may send without an acknowledgement.
  static constexpr uint64_t announced_window_size = 2 * max_acknowledgement_interval;

  bool read_handshake(ByteSpan& input);
  void handle_message(const RtmpMessage& message);
  void handle_media(RtmpMessageType type, uint32_t timestamp_ms, ByteSpan body);
  void handle_data(uint32_t timestamp_ms, ByteSpan body);
  void handle_aggregate(const RtmpMessage& message);
  void handle_command(ByteSpan body);
  void send_connect_result(double transaction_id);
  void send_status(std::string_view level, std::string_view code, std::string_view description);
  void send_message(RtmpMessageType type, std::string body, uint32_t stream_id = 0);
  void send_user_control(uint64_t event, uint32_t value);
  void send_control(RtmpMessageType type, uint64_t value, size_t size);

  Handlers handlers_;
  State state_ = State::awaiting_hello;
  /// An incomplete handshake packet or chunk header.
  std::string pending_input_;
  std::string output_;
  std::string application_;
  RtmpChunkReader chunks_;
  FlvParser flv_;
  TimestampUnwrapper timestamps_{32};
  bool has_malformed_cue_ = false;
  uint64_t received_size_ = 0;
  uint64_t acknowledged_size_ = 0;
  uint64_t acknowledgement_interval_ = max_acknowledgement_interval;
};

}  // namespace tracksplit
