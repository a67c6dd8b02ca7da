#pragma once

#include "base/net/socket.h"
#include "media/gateway/big_endian.h"
#include "media/gateway/encoder_connection.h"
#include "media/gateway/mpegts/transport_stream_parser.h"
#include "media/gateway/srt_access.h"
#include "media/gateway/srt_server.h"

namespace tracksplit {

/// Publishes the transport stream of one SRT caller. SRT cannot carry the reason for a refusal, nor tell a
/// deliberate end from a lost connection.
class SrtConnection final : public EncoderConnection {
 public:
  SrtConnection(GatewayContext& context, SrtServer& server, int socket)
      : EncoderConnection(context, get_caller_address(server, socket)),
        server_(server),
        socket_(socket),
        parser_([this](MediaFrame frame) { add_frame(std::move(frame)); },
                [this](EncoderCue cue) { add_cue(std::move(cue)); }) {}

  void handle_connect(const std::string& stream_id) {
    run_or_refuse([&] { start_stream(resolve_srt_access(context_.options, stream_id).options); });
  }
  void handle_data(const std::string& data) {
    run_or_refuse([&] { parser_.add_input(as_bytes(data)); });
    if (parser_.take_packet_loss()) {
      report_loss(
          "has packet loss that SRT did not repair, which freezes the picture until the next keyframe: raise "
          "its SRT latency or lower its bitrate");
    }
    if (parser_.take_missing_times())
      report_loss(
          "sends reordered pictures without a PTS, which are dropped: put each into its own PES packet");
  }
  void handle_tick() override {
    run_or_refuse([&] { parser_.handle_tick(); });
    EncoderConnection::handle_tick();
  }
  void handle_close() {
    run_or_refuse([&] { parser_.finish_stream(); });
    interrupt_stream();
  }

 private:
  static std::string get_caller_address(const SrtServer& server, int socket) {
    SocketAddress address;
    return server.get_peer_name(socket, address.storage) ? format_address(address) : "";
  }
  bool awaits_end_of_slide() const override { return parser_.awaits_end_of_slide(); }
  void disconnect_encoder(const std::string&) override { server_.close_socket(socket_); }

  template <class Action>
  void run_or_refuse(Action action) {
    try {
      if (!is_stream_closed()) action();
    } catch (const MediaError& error) {
      refuse_stream(error.what());
    }
  }

  SrtServer& server_;
  int socket_;
  TransportStreamParser parser_;
};

}  // namespace tracksplit
