#pragma once

#include "media_ingest/media_publisher.h"

namespace tracksplit {

/// What RTMP and SRT connections share: the publisher session, timeouts and refusals.
class EncoderConnection {
 public:
  virtual ~EncoderConnection() = default;

  /// Applies the timeouts, and passes a refusal of the cluster on to the encoder.
  virtual void handle_tick();
  /// Closes the connection, with `reason` where the protocol can carry it. The encoder may reconnect.
  void refuse(const std::string& reason);
  /// Nothing is left to receive or to deliver.
  virtual bool is_finished() const;

 protected:
  EncoderConnection(Runtime& runtime, std::string ingest_address);

  /// These two throw MediaError.
  void start_stream(std::string_view stream_name);
  void add_frame(MediaFrame frame);
  /// The encoder has ended its stream on purpose.
  void end_stream();
  /// The connection is gone, and the encoder may reconnect.
  void interrupt_stream();
  bool is_stream_closed() const { return is_stream_closed_; }

  virtual void disconnect(const std::string& reason) = 0;

  Runtime& runtime_;

 private:
  void close_stream(Duration reconnect_timeout);

  std::string ingest_address_;
  std::optional<MediaPublisher> publisher_;
  /// In observed time; the creation time before the first frame.
  Instant last_frame_time_;
  bool is_stream_closed_ = false;
};

}  // namespace tracksplit
