#pragma once

#include <memory>
#include <string>
#include <vector>

#include "media/gateway/media_frame.h"

struct srtp_ctx_t_;

namespace tracksplit::whip {

enum class SrtpCipher : uint8_t { aes_128_cm_sha1_80, aes_128_gcm };

/// Each key is followed by its salt.
struct SrtpKeys {
  SrtpCipher cipher = SrtpCipher::aes_128_gcm;
  std::string local_key;
  std::string remote_key;
};

/// Tells RTCP from RTP on their shared port (RFC 5761).
inline bool is_rtcp(ByteSpan packet) { return packet.size() >= 2 && packet[1] >= 192 && packet[1] <= 223; }
/// Returns the sender's SSRC, which SRTP leaves unencrypted, or nothing if `packet` is too short.
std::optional<uint32_t> find_ssrc(ByteSpan packet);

/// Protects the RTP and RTCP packets of one transport with libsrtp.
class SrtpSession {
 public:
  /// libsrtp keeps state for each SSRC, so packets of further ones are dropped.
  static constexpr size_t max_ssrc_count = 16;

  /// Throws MediaError.
  explicit SrtpSession(SrtpKeys keys);

  /// Works in place. Returns an empty span unless `packet` is authentic and new.
  ByteSpan decrypt_packet(std::span<uint8_t> packet);
  /// Throws MediaError.
  std::string encrypt_packet(std::string packet);
  /// Of the authentic packets so far.
  const std::vector<uint32_t>& get_remote_ssrcs() const { return remote_ssrcs_; }

 private:
  std::shared_ptr<srtp_ctx_t_> inbound_;
  std::shared_ptr<srtp_ctx_t_> outbound_;
  std::vector<uint32_t> remote_ssrcs_;
};

}  // namespace tracksplit::whip
