#include "media/whip/whip_connection.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

namespace tracksplit::whip {
namespace {

/// For admission, and then for the handshakes.
constexpr Duration setup_timeout = 5s;
constexpr Duration publisher_tick_interval = 100ms;
/// Encoders overshoot their target, and the ingest rejects what exceeds the reservation.
constexpr double target_bitrate_share = 0.85;
constexpr const char* ice_fragment_type = "application/trickle-ice-sdpfrag";

unsigned choose_status(ErrorCode code) {
  if (code == ErrorCode::unauthorized) return 403;
  return code == ErrorCode::invalid_request || code == ErrorCode::unknown_language ? 400 : 503;
}

}  // namespace

HttpResponse make_refusal(unsigned status, const std::string& reason, Duration retry_after) {
  HttpResponse response = HttpResponse::from_text(status, reason + "\n");
  if (status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (status == 503) {
    const auto delay = std::max(ceil<std::chrono::seconds>(retry_after), 1s);
    response.headers.emplace_back("Retry-After", std::to_string(delay.count()));
  }
  return response;
}

WhipConnection::WhipConnection(GatewayContext& context, std::string remote_address,
                               const DtlsIdentity& identity, Offer offer, LocalTransport local,
                               Handlers handlers)
    : EncoderConnection(context, std::move(remote_address)),
      offer_(std::move(offer)),
      local_(std::move(local)),
      respond_to_offer_(std::move(handlers.respond_to_offer)),
      transport_(identity, offer_,
                 {.send_datagram = std::move(handlers.send_datagram),
                  .on_packet = std::bind_front(&MediaReceiver::add_packet, &receiver_)},
                 context.loop.now()),
      receiver_(offer_, {.on_frame = [this](MediaFrame frame) { add_frame(std::move(frame)); },
                         .send_rtcp = std::bind_front(&PeerTransport::send_rtcp, &transport_),
                         .on_video_loss =
                             [this] {
                               report_loss(
                                   "has packet loss that was not repaired in time, which freezes the picture "
                                   "until the next keyframe");
                             }}),
      setup_deadline_(context.loop.now() + setup_timeout) {
  local_.ice = transport_.get_local_ice();
}

void WhipConnection::start_session(PublisherOptions options) {
  start_stream(std::move(options), {.awaits_admission = true, .aligns_timestamps = true});
}

void WhipConnection::announce_start() {
  if (!respond_to_offer_) return;
  setup_deadline_ = context_.loop.now() + setup_timeout;
  const auto max_video_kbps = static_cast<uint32_t>(get_publisher()->get_kbps().video * target_bitrate_share);
  std::exchange(respond_to_offer_, nullptr)(
      make_description_response(201, "application/sdp", format_answer(offer_, local_, max_video_kbps)));
}

void WhipConnection::disconnect_encoder(const std::string& reason) {
  respond_to_offer_ ? refuse_offer(reason) : transport_.send_close();
}

void WhipConnection::refuse_offer(const std::string& reason) {
  const MediaPublisher& publisher = *get_publisher();
  const bool is_unauthorized = publisher.classify_refusal() == RefusalCause::unauthorized;
  const Error error = publisher.get_cluster_error().value_or(
      Error{.code = is_unauthorized ? ErrorCode::unauthorized : ErrorCode::unavailable});
  std::exchange(respond_to_offer_,
                nullptr)(make_refusal(choose_status(error.code), reason, error.retry_after));
}

HttpResponse WhipConnection::handle_patch(const HttpRequest& request) {
  if (!absl::StartsWithIgnoreCase(std::string(request.get_header("Content-Type")), ice_fragment_type))
    return make_refusal(415, fmt::format("expected Content-Type: {}", ice_fragment_type));
  const std::string_view condition = request.get_header("If-Match");
  if (condition.empty())
    return make_refusal(428, "expected If-Match with the session's ETag, or * for an ICE restart");
  if (condition != "*" && condition != "\"*\"" && condition != format_entity_tag())
    return make_refusal(412, "If-Match is not the ETag of the current ICE session");
  IceCredentials remote_ice = parse_ice_fragment(request.body);
  if (remote_ice != transport_.get_remote_ice()) {
    transport_.restart_ice(std::move(remote_ice));
    local_.ice = transport_.get_local_ice();
  } else if (condition == format_entity_tag()) {
    return {.status = 204};
  }
  // A restart whose response was lost gets the same one again.
  return make_description_response(200, ice_fragment_type, format_ice_fragment(offer_, local_));
}

void WhipConnection::handle_delete() {
  run_or_refuse([this] { receiver_.flush(context_.loop.now()); });
  end_stream();
  transport_.send_close();
}

bool WhipConnection::handle_binding_request(const BindingRequest& request, const Datagram& datagram) {
  bool is_authentic = false;
  run_or_refuse([&] { is_authentic = transport_.handle_binding_request(request, datagram); });
  return is_authentic;
}

void WhipConnection::handle_datagram(const Datagram& datagram) {
  run_or_refuse([&] { transport_.handle_datagram(datagram); });
}

void WhipConnection::handle_tick() {
  const Instant now = context_.loop.now();
  run_or_refuse([&] {
    if (transport_.is_consent_expired(now)) return interrupt_stream();
    if (respond_to_offer_ && get_publisher()->get_refusal())
      return refuse_offer(*get_publisher()->get_refusal());
    if (!transport_.is_connected() && now >= setup_deadline_) return abort_stream(describe_setup_timeout());
    transport_.handle_tick();
    if (transport_.is_connected()) receiver_.handle_tick(now);
  });
  if (now < next_publisher_tick_time_) return;
  next_publisher_tick_time_ = now + publisher_tick_interval;
  EncoderConnection::handle_tick();
}

std::string WhipConnection::describe_setup_timeout() const {
  const auto timeout_s = setup_timeout / 1s;
  if (respond_to_offer_)
    return fmt::format("the cluster has not admitted the channel within {} s", timeout_s);
  if (!transport_.get_paths().empty()) return fmt::format("the DTLS handshake took over {} s", timeout_s);
  return fmt::format(
      "no datagram reached UDP port {} of {} within {} s: check firewalls and --whip-public-ip", local_.port,
      fmt::join(local_.hosts, " or "), timeout_s);
}

HttpResponse WhipConnection::make_description_response(unsigned status, const char* content_type,
                                                       const std::string& text) const {
  return {.status = status,
          .content_type = content_type,
          .headers = {{"ETag", format_entity_tag()}, {"Accept-Patch", ice_fragment_type}},
          .body = {Bytes::copy_from(text)}};
}

std::string WhipConnection::format_entity_tag() const {
  return fmt::format("\"{}\"", local_.ice.username_fragment);
}

void WhipConnection::run_or_refuse(const std::function<void()>& action) {
  try {
    if (!is_stream_closed()) action();
  } catch (const MediaError& error) {
    refuse_stream(error.what());
  }
}

}  // namespace tracksplit::whip
