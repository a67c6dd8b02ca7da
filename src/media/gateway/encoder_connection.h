#pragma once

#include <list>

#include "media/gateway/media_publisher.h"

namespace tracksplit {

/// What the connections of all encoder protocols share: the token check, the publisher session, timeouts and
/// refusals.
class EncoderConnection {
 public:
  virtual ~EncoderConnection();

  /// Applies the timeouts, and passes refusals and warnings on to the encoder.
  virtual void handle_tick();
  /// Closes the connection, with `reason` where the protocol can carry it. The encoder may reconnect.
  void abort_stream(const std::string& reason);
  /// The same if the cause lies with the encoder, which is then reported.
  void refuse_stream(const std::string& reason);
  /// Nothing is left to receive or to deliver.
  virtual bool is_finished() const;

 protected:
  EncoderConnection(GatewayContext& context, std::string remote_address);

  /// Throws MediaError unless the token is valid. Nothing of `options` is logged before that is known.
  /// It may follow end_stream.
  void start_stream(PublisherOptions options, EncoderTraits traits = {});
  /// Null before start_stream.
  const MediaPublisher* get_publisher() const { return publisher_.get(); }
  void add_frame(MediaFrame frame);
  void add_cue(EncoderCue cue);
  /// `description` follows "the encoder" in the channel's diagnosis for a while.
  void report_loss(const char* description);
  /// The encoder has ended its stream on purpose.
  void end_stream();
  /// The connection is gone, and the encoder may reconnect.
  void interrupt_stream();
  bool is_stream_closed() const { return state_ != State::open; }
  /// No further stream can start.
  bool is_connection_closed() const { return state_ == State::closed; }

  virtual void disconnect_encoder(const std::string& reason) = 0;
  /// A stream without audio has sent the start of a picture, whose end may come only with the next one.
  virtual bool awaits_end_of_slide() const { return false; }
  virtual void announce_start() {}
  virtual void send_warning(const std::string& /*text*/) {}

  GatewayContext& context_;

 private:
  /// After `ended`, the encoder may start another stream.
  enum class State : uint8_t { open, ended, closed };

  void close_stream(State state, Duration reconnect_timeout);
  std::string describe_problem();
  void update_warning();

  std::string remote_address_;
  /// Of the current stream. The earlier ones stay until they have delivered their frames.
  std::unique_ptr<MediaPublisher> publisher_;
  std::list<std::unique_ptr<MediaPublisher>> ended_publishers_;
  /// In observed time; the time of the creation or of the publish command before the first frame.
  Instant last_frame_time_;
  std::string loss_description_;
  Instant loss_expiry_;
  std::string warning_;
  State state_ = State::open;
};

}  // namespace tracksplit
