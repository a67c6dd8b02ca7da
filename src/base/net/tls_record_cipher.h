#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/net/aead_cipher.h"

namespace tracksplit {

/// The algorithms of a TLS 1.3 cipher suite, by OpenSSL's names, and where to fetch them.
struct TlsSuite {
  ossl_lib_ctx_st* library;
  /// Replaces `library` for the cipher, unless it is null.
  ossl_lib_ctx_st* cipher_library;
  const char* cipher_name;
  const char* digest_name;
};

/// The keys of one direction of an established connection. Each record is protected by one call of
/// start_record, any number of process_data, and one of the two finish methods (RFC 8446, 5.2 and 5.3).
class TlsRecordCipher {
 public:
  using Direction = AeadCipher::Direction;
  static constexpr size_t header_size = 5;
  static constexpr size_t tag_size = AeadCipher::tag_size;

  /// `sequence_number` counts the records that `secret` has protected so far.
  TlsRecordCipher(const TlsSuite& suite, Direction direction, std::vector<uint8_t> secret,
                  uint64_t sequence_number);
  TlsRecordCipher(TlsRecordCipher&&) = default;
  ~TlsRecordCipher();

  uint64_t get_sequence_number() const { return sequence_number_; }
  /// Moves to the next generation of keys (RFC 8446, 7.2).
  void update_keys();

  void start_record(const uint8_t* header);
  void process_data(std::span<const uint8_t> input, uint8_t* output) { cipher_.process_data(input, output); }
  void finish_encryption(uint8_t* tag) { cipher_.finish_encryption(tag); }
  /// Returns whether the record is authentic. Until then, its plaintext must not be used.
  [[nodiscard]] bool finish_decryption(const uint8_t* tag) { return cipher_.finish_decryption(tag); }

 private:
  void derive_keys();

  TlsSuite suite_;
  std::vector<uint8_t> secret_;
  AeadCipher cipher_;
  std::array<uint8_t, AeadCipher::nonce_size> base_nonce_{};
  uint64_t sequence_number_;
};

}  // namespace tracksplit
