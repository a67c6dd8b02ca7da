#include "media/whip/srtp_session.h"

#include <srtp2/srtp.h>

#include <algorithm>

#include "media/gateway/big_endian.h"

namespace tracksplit::whip {
namespace {

/// A retransmission with its original sequence number must not count as too old.
constexpr size_t replay_window_size = 2048;
/// The index that SRTCP adds besides the trailer of SRTP.
constexpr size_t rtcp_index_size = 4;

void check_status(srtp_err_status_t status, const char* operation) {
  if (status != srtp_err_status_ok)
    throw MediaError(fmt::format("{} failed with status={}", operation, static_cast<int>(status)));
}

std::shared_ptr<srtp_ctx_t> create_context(SrtpCipher cipher, std::string key, srtp_ssrc_type_t direction) {
  static const srtp_err_status_t initialization_status = srtp_init();
  check_status(initialization_status, "srtp_init");
  const srtp_profile_t profile =
      cipher == SrtpCipher::aes_128_gcm ? srtp_profile_aead_aes_128_gcm : srtp_profile_aes128_cm_sha1_80;
  srtp_policy_t policy{.ssrc = {.type = direction},
                       .key = reinterpret_cast<uint8_t*>(key.data()),
                       .window_size = replay_window_size};
  check_status(srtp_crypto_policy_set_from_profile_for_rtp(&policy.rtp, profile), "choosing the SRTP cipher");
  check_status(srtp_crypto_policy_set_from_profile_for_rtcp(&policy.rtcp, profile),
               "choosing the SRTCP cipher");
  srtp_t context = nullptr;
  check_status(srtp_create(&context, &policy), "srtp_create");
  return {context, srtp_dealloc};
}

}  // namespace

std::optional<uint32_t> find_ssrc(ByteSpan packet) {
  const size_t offset = is_rtcp(packet) ? 4 : 8;
  if (packet.size() < offset + 4) return std::nullopt;
  return BigEndianReader(packet.subspan(offset), "SSRC").read_integer(4);
}

SrtpSession::SrtpSession(SrtpKeys keys)
    : inbound_(create_context(keys.cipher, std::move(keys.remote_key), ssrc_any_inbound)),
      outbound_(create_context(keys.cipher, std::move(keys.local_key), ssrc_any_outbound)) {}

ByteSpan SrtpSession::decrypt_packet(std::span<uint8_t> packet) {
  const std::optional<uint32_t> ssrc = find_ssrc(packet);
  if (!ssrc) return {};
  const bool is_new_ssrc = std::ranges::find(remote_ssrcs_, *ssrc) == remote_ssrcs_.end();
  if (is_new_ssrc && remote_ssrcs_.size() == max_ssrc_count) return {};
  auto size = static_cast<int>(packet.size());
  const auto decrypt = is_rtcp(packet) ? srtp_unprotect_rtcp : srtp_unprotect;
  if (decrypt(inbound_.get(), packet.data(), &size) != srtp_err_status_ok) return {};
  if (is_new_ssrc) remote_ssrcs_.push_back(*ssrc);
  return packet.first(size);
}

std::string SrtpSession::encrypt_packet(std::string packet) {
  auto size = static_cast<int>(packet.size());
  const auto encrypt = is_rtcp(as_bytes(packet)) ? srtp_protect_rtcp : srtp_protect;
  packet.resize(packet.size() + SRTP_MAX_TRAILER_LEN + rtcp_index_size);
  check_status(encrypt(outbound_.get(), packet.data(), &size), "srtp_protect");
  packet.resize(size);
  return packet;
}

}  // namespace tracksplit::whip
