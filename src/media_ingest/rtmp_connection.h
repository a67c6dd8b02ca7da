#pragma once

#include "media_ingest/encoder_connection.h"
#include "media_ingest/rtmp_session.h"
#include "net/poller.h"

namespace tracksplit {

/// Runs an RtmpSession on a TCP socket.
class RtmpConnection final : public EncoderConnection {
 public:
  RtmpConnection(Runtime& runtime, Poller& poller, UniqueDescriptor socket, std::string ingest_address);
  ~RtmpConnection() override;

  void handle_tick() override;
  bool is_finished() const override { return !socket_.is_open() && EncoderConnection::is_finished(); }

 private:
  void disconnect(const std::string& reason) override;
  void read_input();
  void flush_output();
  void close_socket();

  Poller& poller_;
  UniqueDescriptor socket_;
  RtmpSession session_;
  ByteQueue output_;
  std::optional<Instant> linger_deadline_;
};

}  // namespace tracksplit
