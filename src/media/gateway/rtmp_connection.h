#pragma once

#include "base/net/accepted_socket.h"
#include "base/net/poller.h"
#include "media/gateway/encoder_connection.h"
#include "media/gateway/rtmp_session.h"
#include "media/gateway/slice_assembler.h"

namespace tracksplit {

/// Also accepts TLS 1.2, the newest version that OBS and many hardware encoders have.
std::shared_ptr<const TlsContext> make_rtmps_context(const TlsFiles& files);

/// Runs an RtmpSession on a TCP socket.
class RtmpConnection final : public EncoderConnection {
 public:
  RtmpConnection(GatewayContext& context, AcceptedSocket accepted);
  ~RtmpConnection() override;

  void handle_tick() override;
  bool is_finished() const override { return !socket_.is_open() && EncoderConnection::is_finished(); }

 private:
  void disconnect_encoder(const std::string& reason) override;
  void announce_start() override;
  void send_warning(const std::string& text) override { session_.send_warning(text); }
  void read_input();
  void handle_plaintext(ByteSpan input);
  void flush_output();
  void close_socket();

  Poller& poller_;
  UniqueDescriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  SliceAssembler slices_;
  RtmpSession session_;
  ByteQueue output_;
  std::optional<Instant> linger_deadline_;
};

}  // namespace tracksplit
