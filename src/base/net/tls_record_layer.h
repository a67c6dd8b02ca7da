#pragma once

#include <sys/uio.h>

#include <string>
#include <utility>

#include "base/net/tls_record_cipher.h"

namespace tracksplit {

/// The memory that receives plaintext: `first` is filled before `second`.
struct PlaintextBuffers {
  std::span<uint8_t> first;
  std::span<uint8_t> second;
};

/// The records of an established TLS 1.3 connection, as kernel TLS would handle them. Unlike SSL_read and
/// SSL_write, which copy each byte twice, it encrypts from and decrypts into the caller's memory
/// (journal/tls-records.md).
class TlsRecordLayer {
 public:
  static constexpr size_t max_content_size = 16 * 1024;
  /// A header, the content type and a tag.
  static constexpr size_t record_overhead = TlsRecordCipher::header_size + 1 + TlsRecordCipher::tag_size;
  /// Within the limit of AES-GCM (RFC 8446, 5.5).
  static constexpr uint64_t max_records_per_key = uint64_t{1} << 24;

  /// Leaves room for a KeyUpdate.
  static constexpr size_t get_max_ciphertext_size(size_t plaintext_size) {
    return plaintext_size + (plaintext_size / max_content_size + 3) * record_overhead;
  }

  TlsRecordLayer(TlsRecordCipher reader, TlsRecordCipher writer, bool is_client)
      : reader_(std::move(reader)), writer_(std::move(writer)), is_client_(is_client) {}

  /// Encrypts the first `size` bytes of `plaintext`, and returns the size written to `ciphertext`.
  size_t encrypt(std::span<const iovec> plaintext, size_t size, uint8_t* ciphertext);
  /// Returns the record of an alert. Nothing is encrypted afterwards.
  std::string encrypt_alert(uint8_t description);

  /// Consumes all of `ciphertext`, and returns the size written to `plaintext`, which must be larger by
  /// get_buffered_size(). Throws TlsAlert.
  size_t decrypt(std::span<const uint8_t> ciphertext, PlaintextBuffers plaintext);
  /// The size of the incomplete record.
  size_t get_buffered_size() const { return incomplete_record_.size(); }
  bool has_received_close_notify() const { return has_received_close_notify_; }
  bool has_received_record() const { return has_received_record_; }
  /// Returns the ciphertext of the first record once, if that held a session ticket.
  std::string take_ticket_record() { return std::exchange(ticket_record_, {}); }

 private:
  uint8_t* encrypt_control_record(uint8_t type, std::span<const uint8_t> content, uint8_t* output);
  uint8_t* start_record(size_t content_size, uint8_t* output);
  uint8_t* finish_record(uint8_t type, uint8_t* output);
  /// Returns the size of the application data.
  size_t decrypt_record(std::span<const uint8_t> record, const PlaintextBuffers& plaintext);
  void handle_alert(std::string_view content);
  void handle_handshake_messages();

  TlsRecordCipher reader_;
  TlsRecordCipher writer_;
  const bool is_client_;
  std::string incomplete_record_;
  std::string handshake_input_;
  std::string ticket_record_;
  /// Within the current call of decrypt.
  uint32_t key_update_count_ = 0;
  bool is_key_update_requested_ = false;
  bool has_received_record_ = false;
  bool has_received_close_notify_ = false;
  bool has_sent_alert_ = false;
};

/// A fatal error of the record layer.
struct TlsAlert {
  uint8_t description;
  bool is_from_peer = false;
};

}  // namespace tracksplit
