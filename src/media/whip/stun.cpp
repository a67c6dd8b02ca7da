#include "media/whip/stun.h"

#include <netinet/in.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <boost/crc.hpp>

#include "media/gateway/big_endian.h"

namespace tracksplit::whip {
namespace {

constexpr uint16_t binding_request_type = 0x0001;
constexpr uint16_t binding_response_type = 0x0101;
constexpr uint32_t magic_cookie = 0x2112a442;
constexpr uint32_t fingerprint_mask = 0x5354554e;
constexpr size_t header_size = 20;
constexpr size_t transaction_id_size = 12;
constexpr size_t attribute_header_size = 4;
constexpr size_t signature_size = 20;
constexpr size_t fingerprint_size = 4;

enum class Attribute : uint16_t {
  username = 0x0006,
  message_integrity = 0x0008,
  xor_mapped_address = 0x0020,
  use_candidate = 0x0025,
  fingerprint = 0x8028,
};

/// Sets the length in the header as if an attribute with `value_size` bytes ended the message.
void reserve_attribute(std::string& message, size_t value_size) {
  std::string length;
  append_big_endian(length, message.size() - header_size + attribute_header_size + value_size, 2);
  message.replace(2, length.size(), length);
}

void append_attribute(std::string& message, Attribute type, const std::string& value) {
  reserve_attribute(message, value.size());
  append_big_endian(message, static_cast<uint16_t>(type), 2);
  append_big_endian(message, value.size(), 2);
  message += value;
}

std::string compute_signature(std::string message, std::string_view password) {
  reserve_attribute(message, signature_size);
  std::string signature(signature_size, '\0');
  if (HMAC(EVP_sha1(), password.data(), static_cast<int>(password.size()), as_bytes(message).data(),
           message.size(), reinterpret_cast<uint8_t*>(signature.data()), nullptr) == nullptr)
    throw MediaError("cannot compute the HMAC-SHA1 of a STUN message");
  return signature;
}

/// `mask` is the magic cookie and the transaction id.
std::string encode_mapped_address(const SocketAddress& address, std::string_view mask) {
  const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.storage);
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
  ByteSpan host = address.storage.ss_family == AF_INET
                      ? ByteSpan(reinterpret_cast<const uint8_t*>(&ipv4.sin_addr), sizeof ipv4.sin_addr)
                      : ByteSpan(ipv6.sin6_addr.s6_addr);
  if (address.storage.ss_family == AF_INET6 && IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) host = host.last(4);
  std::string value;
  append_big_endian(value, host.size() == 4 ? 1 : 2, 2);
  // Both families have their port at the same offset.
  append_big_endian(value, ntohs(ipv4.sin_port) ^ (magic_cookie >> 16), 2);
  for (size_t index = 0; index < host.size(); ++index) value += static_cast<char>(host[index] ^ mask[index]);
  return value;
}

}  // namespace

bool BindingRequest::is_signed_with(std::string_view password) const {
  const std::string expected = compute_signature(std::string(as_text(signed_bytes)), password);
  return signature.size() == expected.size() &&
         CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
}

std::optional<BindingRequest> parse_binding_request(ByteSpan datagram) {
  if (datagram.size() < header_size) return std::nullopt;
  BigEndianReader reader(datagram, "STUN message");
  if (reader.read_integer(2) != binding_request_type ||
      reader.read_integer(2) != datagram.size() - header_size || reader.read_integer(4) != magic_cookie)
    return std::nullopt;
  BindingRequest request{.transaction_id = reader.read_bytes(transaction_id_size)};
  while (!reader.empty()) {
    request.signed_bytes = datagram.first(datagram.size() - reader.get_remaining_bytes().size());
    const auto type = static_cast<Attribute>(reader.read_integer(2));
    const ByteSpan value = reader.read_bytes(reader.read_integer(2));
    reader.read_bytes(-value.size() % 4);
    if (type == Attribute::username)
      request.username_fragment = as_text(value).substr(0, as_text(value).find(':'));
    request.is_nomination |= type == Attribute::use_candidate;
    if (type != Attribute::message_integrity) continue;
    request.signature = value;
    return request;
  }
  return std::nullopt;
}

std::string encode_binding_response(const BindingRequest& request, const SocketAddress& sender,
                                    std::string_view password) {
  std::string message;
  append_big_endian(message, binding_response_type, 2);
  append_big_endian(message, 0, 2);
  append_big_endian(message, magic_cookie, 4);
  message += as_text(request.transaction_id);
  append_attribute(message, Attribute::xor_mapped_address, encode_mapped_address(sender, message.substr(4)));
  append_attribute(message, Attribute::message_integrity, compute_signature(message, password));
  reserve_attribute(message, fingerprint_size);
  boost::crc_32_type checksum;
  checksum.process_bytes(message.data(), message.size());
  std::string fingerprint;
  append_big_endian(fingerprint, checksum.checksum() ^ fingerprint_mask, fingerprint_size);
  append_attribute(message, Attribute::fingerprint, fingerprint);
  return message;
}

}  // namespace tracksplit::whip
