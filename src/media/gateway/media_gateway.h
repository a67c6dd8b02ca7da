#pragma once

#include <memory>
#include <string>

#include "base/net/event_loop.h"
#include "media/gateway/encoder_server.h"
#include "protocol/client/client_messages.h"
#include "protocol/peer/activity_messages.h"

namespace tracksplit {

struct ReservationStatus {
  /// What is reserved for the live channel of the request's name, if there is one.
  std::optional<ChannelRequest> reserved;
  /// The token is revoked or does not allow the request, or the channel is stopped.
  std::optional<std::string> refusal;
  /// What the video stages of the requested pipeline can process. Zero is unlimited.
  uint32_t max_megapixels_per_second = 0;
  /// What the token allows.
  PerSource<uint32_t> max_kbps{UINT32_MAX, UINT32_MAX};
};
using ReservationHandler = std::function<void(const ReservationStatus&)>;
/// Raises the reservation of `incarnation` to `request`, unless that is ChannelId::none, and then calls
/// `on_result` on any thread.
using ReservationUpdate = std::function<void(const PublishRequest& request, ChannelId incarnation,
                                             const ReservationHandler& on_result)>;

struct MediaGatewayOptions {
  /// "host:port"; empty disables the protocol, and port 0 picks a free one.
  std::string rtmp_listen_address;
  std::string rtmps_listen_address;
  std::string srt_listen_address;
  std::vector<EncoderServerFactory> server_factories;
  /// The ingest to publish through. It redirects to others when it cannot serve.
  std::string ingest_address;
  uint32_t max_connection_count = 4096;
  /// What converters may reserve together.
  double conversion_cores = 1;
  /// Its TLS context, if any, is for the connections to ingests.
  EventLoopOptions loop;
  std::shared_ptr<const TlsContext> rtmps_tls;
  ReservationUpdate update_reservation;
  /// An encoder was refused before its request reached an ingest. Any thread may call it.
  std::function<void(const std::string& channel, RefusalCause)> on_refusal = [](const auto&...) {};

  /// Any thread may call one. Null on a cluster without credentials.
  using TokenFunction =
      std::function<std::optional<std::string>(std::string_view channel, std::string_view token)>;
  /// Returns the reason for a refusal.
  TokenFunction check_token;
  /// Takes a token without its signature.
  TokenFunction compute_token_signature;
  /// Returns what the gateway presents for a connected encoder, whose token may have expired since.
  std::function<std::string(std::string_view channel, std::string_view token)> renew_token;
  /// Refuses SRT callers whose stream id, which is never encrypted, holds a complete token.
  bool requires_srt_encryption = false;
  /// For SRT callers without a token. Empty means no encryption.
  std::string srt_passphrase;
};

/// Accepts encoders over RTMP and SRT and publishes their streams as any other client does.
/// It runs on a thread of its own, so that parsing never delays the ingest's other publishers.
class MediaGateway {
 public:
  /// Throws if an address cannot be bound.
  explicit MediaGateway(MediaGatewayOptions options);
  ~MediaGateway();

  /// Disconnects the encoders and refuses new ones. Their channels stay open for a reconnect elsewhere.
  void start_drain();
  /// Returns a phrase such as "was refused: ..." about a recent encoder of `channel`, or an empty string.
  std::string find_encoder_problem(const std::string& channel) const;
  /// Empty unless an encoder publishes `channel` here. Any thread may call it.
  std::string find_encoder_address(const std::string& channel) const;
  /// Whether the session of `channel` only waits for its encoder to reconnect. Any thread may call it.
  bool is_encoder_disconnected(const std::string& channel) const;

  std::string get_rtmp_address() const;
  std::string get_rtmps_address() const;
  std::string get_srt_address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
