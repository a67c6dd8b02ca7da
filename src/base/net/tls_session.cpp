#include <openssl/ssl.h>

#include "base/core/check.h"
#include "base/net/openssl_connection.h"
#include "base/net/socket.h"
#include "base/net/tls.h"

namespace tracksplit {

TlsSession::TlsSession(const TlsContext& context, const std::string& dialed_address, size_t thread_index)
    : library_connection_(
          std::make_unique<OpenSslConnection>(context, dialed_address, thread_index, output_)) {}

TlsSession::~TlsSession() = default;

void TlsSession::omit_ticket() { library_connection_->omit_ticket(); }

bool TlsSession::has_received_close_notify() const {
  return records_ != nullptr ? records_->has_received_close_notify()
                             : library_connection_->has_received_close_notify();
}

void TlsSession::answer_close_notify() {
  if (!is_established() || !has_received_close_notify()) return;
  records_ != nullptr ? send_alert(SSL_AD_CLOSE_NOTIFY) : library_connection_->send_close_notify();
}

void TlsSession::send_alert(uint8_t description) {
  const std::string record = records_->encrypt_alert(description);
  output_.append(record.data(), record.size());
}

size_t TlsSession::get_buffered_size() const {
  return records_ != nullptr ? records_->get_buffered_size() : max_record_size;
}

size_t TlsSession::decrypt(std::span<const uint8_t> ciphertext, std::span<uint8_t> plaintext,
                           std::span<uint8_t> overflow) {
  TRACKSPLIT_CHECK(plaintext.size() + overflow.size() >=
                   ciphertext.size() + std::min(get_buffered_size(), max_record_size));
  if (!is_established()) {
    if (!library_connection_->advance_handshake(ciphertext)) return 0;
    peer_ = {library_connection_->get_certificate_names(), library_connection_->is_resumed()};
    records_ = library_connection_->create_record_layer();
  }
  if (records_ == nullptr) return library_connection_->read_records(ciphertext, {plaintext, overflow});
  try {
    const size_t size = records_->decrypt(ciphertext, {plaintext, overflow});
    if (library_connection_ != nullptr) release_library_connection();
    return size;
  } catch (const TlsAlert& alert) {
    if (!alert.is_from_peer) send_alert(alert.description);
    throw TlsError(alert.is_from_peer ? "TLS failed at the peer" : "TLS failed",
                   SSL_alert_desc_string_long(alert.description));
  }
}

void TlsSession::release_library_connection() {
  const std::string record = records_->take_ticket_record();
  if (library_connection_->is_awaiting_ticket()) {
    if (!records_->has_received_record()) return;
    library_connection_->store_ticket({reinterpret_cast<const uint8_t*>(record.data()), record.size()});
  }
  library_connection_.reset();
}

size_t TlsSession::encrypt(std::span<const iovec> plaintext, size_t size, CiphertextBuffer& ciphertext) {
  static_assert(sizeof ciphertext >= TlsRecordLayer::get_max_ciphertext_size(max_batch_size));
  TRACKSPLIT_CHECK(is_established() && size <= max_batch_size);
  if (records_ != nullptr) return records_->encrypt(plaintext, size, ciphertext.data());
  for (auto slice = plaintext.begin(); size > 0; ++slice) {
    const size_t part_size = std::min(size, slice->iov_len);
    library_connection_->write_records({static_cast<const uint8_t*>(slice->iov_base), part_size});
    size -= part_size;
  }
  return 0;
}

size_t TlsSession::encrypt_batch(ByteQueue& plaintext, CiphertextBuffer& ciphertext) {
  std::array<iovec, IOV_MAX> vectors;
  size_t count = 0;
  size_t size = 0;
  for (const Bytes& slice : plaintext.get_slices()) {
    vectors[count++] = to_iovec(slice);
    size = std::min(size + slice.size(), max_batch_size);
    if (count == vectors.size() || size == max_batch_size) break;
  }
  const size_t ciphertext_size = encrypt(std::span(vectors).first(count), size, ciphertext);
  plaintext.consume(size);
  return ciphertext_size;
}

void TlsSession::encrypt(ByteQueue& plaintext, size_t max_size) {
  CiphertextBuffer ciphertext;
  while (!plaintext.empty() && output_.size() < max_size && is_established())
    output_.append(ciphertext.data(), encrypt_batch(plaintext, ciphertext));
}

}  // namespace tracksplit
