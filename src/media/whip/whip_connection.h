#pragma once

#include "base/http/http_message.h"
#include "media/gateway/encoder_connection.h"
#include "media/whip/media_receiver.h"
#include "media/whip/peer_transport.h"

namespace tracksplit::whip {

/// An error response, whose text is `reason`. The status 503 also gets `retry_after`.
HttpResponse make_refusal(unsigned status, const std::string& reason, Duration retry_after = {});

/// One WHIP session, from its offer to the end of its publisher.
class WhipConnection final : public EncoderConnection {
 public:
  struct Handlers {
    std::function<void(const UdpPath& path, ByteSpan datagram)> send_datagram;
    /// Runs once, with the answer or a refusal.
    std::function<void(HttpResponse)> respond_to_offer;
  };

  /// The credentials of `local` are ignored. Throws MediaError.
  WhipConnection(GatewayContext& context, std::string remote_address, const DtlsIdentity& identity,
                 Offer offer, LocalTransport local, Handlers handlers);

  /// Throws MediaError unless the token is valid.
  void start_session(PublisherOptions options);
  /// Trickled candidates, which ICE-lite does not need, or an ICE restart. Throws MediaError.
  HttpResponse handle_patch(const HttpRequest& request);
  /// Ends the channel.
  void handle_delete();
  /// Returns whether the request is authentic.
  bool handle_binding_request(const BindingRequest& request, const Datagram& datagram);
  void handle_datagram(const Datagram& datagram);
  /// Runs at MediaReceiver::tick_interval.
  void handle_tick() override;

  /// Null once the session is closed.
  const PeerTransport* get_transport() const { return is_stream_closed() ? nullptr : &transport_; }
  /// False while the session waits as the backup of another encoder.
  bool is_publishing() const { return get_publisher()->is_publishing(); }

 private:
  void announce_start() override;
  void disconnect_encoder(const std::string& reason) override;
  void refuse_offer(const std::string& reason);
  HttpResponse make_description_response(unsigned status, const char* content_type,
                                         const std::string& text) const;
  std::string describe_setup_timeout() const;
  std::string format_entity_tag() const;
  /// A MediaError refuses the stream.
  void run_or_refuse(const std::function<void()>& action);

  Offer offer_;
  LocalTransport local_;
  /// Null once it has run.
  std::function<void(HttpResponse)> respond_to_offer_;
  PeerTransport transport_;
  MediaReceiver receiver_;
  Instant setup_deadline_;
  Instant next_publisher_tick_time_;
};

}  // namespace tracksplit::whip
