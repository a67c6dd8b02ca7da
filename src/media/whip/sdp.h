#pragma once

// The session descriptions of WHIP (RFC 9725): an offer that sends audio, video or both on one transport.

#include <string>
#include <vector>

#include "media/gateway/media_frame.h"

namespace tracksplit::whip {

struct IceCredentials {
  std::string username_fragment;
  std::string password;

  bool operator==(const IceCredentials&) const = default;
};

/// One media section, reduced to the codec that the ingest chooses from it.
struct Track {
  Source source = Source::video;
  std::string media_id;
  Codec codec = Codec::h264;
  uint8_t payload_type = 0;
  std::string format_parameters;
  /// Without one, a retransmission is a copy of the original packet.
  std::optional<uint8_t> retransmission_payload_type;
  bool has_nack = false;
  bool has_picture_loss_indication = false;
  /// Of the header extension with transport-wide sequence numbers; zero without it.
  uint8_t transport_sequence_id = 0;
};

constexpr int64_t get_clock_rate(Source source) { return source == Source::audio ? 48'000 : 90'000; }

enum class DtlsRole : uint8_t { client, server };

struct Offer {
  IceCredentials ice;
  /// Such as "sha-256 AB:CD:...".
  std::string fingerprint;
  DtlsRole local_role = DtlsRole::server;
  /// The sender accepts feedback that does not follow a report (RFC 5506).
  bool has_reduced_size_rtcp = false;
  /// In the order of the offer; at most one for each source.
  std::vector<Track> tracks;
};

struct LocalTransport {
  IceCredentials ice;
  std::string fingerprint;
  /// IP addresses, by falling priority.
  std::vector<std::string> hosts;
  uint16_t port = 0;
};

/// Throws MediaError.
Offer parse_offer(std::string_view text);
/// Returns the credentials in the body of a PATCH request (RFC 8840). Throws MediaError.
IceCredentials parse_ice_fragment(std::string_view text);

std::string format_answer(const Offer& offer, const LocalTransport& local, uint32_t max_video_kbps);
/// The response to an ICE restart.
std::string format_ice_fragment(const Offer& offer, const LocalTransport& local);

}  // namespace tracksplit::whip
