#include "base/net/tls_record_layer.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

namespace tracksplit {
namespace {

constexpr size_t header_size = TlsRecordCipher::header_size;
constexpr size_t tag_size = TlsRecordCipher::tag_size;
constexpr size_t message_header_size = 4;
/// The largest that a NewSessionTicket can be.
constexpr size_t max_message_size = 132 * 1024;
/// Each costs a thousand times as much as its bytes, and no peer needs many in one read.
constexpr uint32_t max_key_update_count = 32;

std::span<const uint8_t> to_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

/// Returns the size of the record that starts `input`, or that of a header if `input` is shorter.
size_t read_record_size(std::span<const uint8_t> input) {
  if (input.size() < header_size) return header_size;
  if (input[0] != SSL3_RT_APPLICATION_DATA) throw TlsAlert{SSL_AD_UNEXPECTED_MESSAGE};
  const size_t size = size_t{input[3]} << 8 | input[4];
  if (size > TlsRecordLayer::max_content_size + 1 + tag_size) throw TlsAlert{SSL_AD_RECORD_OVERFLOW};
  if (size <= tag_size) throw TlsAlert{SSL_AD_BAD_RECORD_MAC};
  return header_size + size;
}

uint8_t get_byte(const PlaintextBuffers& buffers, size_t index) {
  return index < buffers.first.size() ? buffers.first[index] : buffers.second[index - buffers.first.size()];
}

}  // namespace

size_t TlsRecordLayer::encrypt(std::span<const iovec> plaintext, size_t size, uint8_t* ciphertext) {
  if (has_sent_alert_ || size == 0) return 0;
  uint8_t* output = ciphertext;
  if (std::exchange(is_key_update_requested_, false) ||
      writer_.get_sequence_number() >= max_records_per_key) {
    constexpr std::array<uint8_t, 5> message{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
    output = encrypt_control_record(SSL3_RT_HANDSHAKE, message, output);
    writer_.update_keys();
  }
  auto next_slice = plaintext.begin();
  std::span<const uint8_t> slice;
  while (size > 0) {
    const size_t content_size = std::min(size, max_content_size);
    size -= content_size;
    output = start_record(content_size, output);
    for (const uint8_t* end = output + content_size; output != end;) {
      if (slice.empty()) {
        slice = {static_cast<const uint8_t*>(next_slice->iov_base), next_slice->iov_len};
        ++next_slice;
      }
      const size_t part_size = std::min<size_t>(slice.size(), end - output);
      writer_.process_data(slice.first(part_size), output);
      slice = slice.subspan(part_size);
      output += part_size;
    }
    output = finish_record(SSL3_RT_APPLICATION_DATA, output);
  }
  return output - ciphertext;
}

std::string TlsRecordLayer::encrypt_alert(uint8_t description) {
  if (std::exchange(has_sent_alert_, true)) return {};
  const uint8_t level = description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  const std::array<uint8_t, 2> content{level, description};
  std::string record(content.size() + record_overhead, 0);
  encrypt_control_record(SSL3_RT_ALERT, content, reinterpret_cast<uint8_t*>(record.data()));
  return record;
}

uint8_t* TlsRecordLayer::encrypt_control_record(uint8_t type, std::span<const uint8_t> content,
                                                uint8_t* output) {
  output = start_record(content.size(), output);
  writer_.process_data(content, output);
  return finish_record(type, output + content.size());
}

uint8_t* TlsRecordLayer::start_record(size_t content_size, uint8_t* output) {
  const size_t size = content_size + 1 + tag_size;
  const std::array<uint8_t, header_size> header{SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR,
                                                TLS1_2_VERSION_MINOR, static_cast<uint8_t>(size >> 8),
                                                static_cast<uint8_t>(size)};
  writer_.start_record(header.data());
  return std::copy(header.begin(), header.end(), output);
}

uint8_t* TlsRecordLayer::finish_record(uint8_t type, uint8_t* output) {
  writer_.process_data({&type, 1}, output);
  writer_.finish_encryption(output + 1);
  return output + 1 + tag_size;
}

size_t TlsRecordLayer::decrypt(std::span<const uint8_t> ciphertext, PlaintextBuffers plaintext) {
  key_update_count_ = 0;
  size_t total_size = 0;
  const auto add_record = [&](std::span<const uint8_t> record) {
    const size_t size = decrypt_record(record, plaintext);
    const size_t first_size = std::min(size, plaintext.first.size());
    plaintext = {plaintext.first.subspan(first_size), plaintext.second.subspan(size - first_size)};
    total_size += size;
  };
  while (!ciphertext.empty() && !has_received_close_notify_) {
    const size_t record_size =
        read_record_size(incomplete_record_.empty() ? ciphertext : to_span(incomplete_record_));
    const size_t size = std::min(record_size - incomplete_record_.size(), ciphertext.size());
    if (incomplete_record_.empty() && size == record_size) {
      add_record(ciphertext.first(size));
    } else {
      incomplete_record_.reserve(record_size);
      incomplete_record_.append(reinterpret_cast<const char*>(ciphertext.data()), size);
      // An idle connection holds no buffer.
      if (incomplete_record_.size() == read_record_size(to_span(incomplete_record_)))
        add_record(to_span(std::exchange(incomplete_record_, {})));
    }
    ciphertext = ciphertext.subspan(size);
  }
  return total_size;
}

size_t TlsRecordLayer::decrypt_record(std::span<const uint8_t> record, const PlaintextBuffers& plaintext) {
  const std::span<const uint8_t> body = record.subspan(header_size, record.size() - header_size - tag_size);
  const size_t first_size = std::min(body.size(), plaintext.first.size());
  reader_.start_record(record.data());
  reader_.process_data(body.first(first_size), plaintext.first.data());
  reader_.process_data(body.subspan(first_size), plaintext.second.data());
  if (!reader_.finish_decryption(record.last(tag_size).data())) throw TlsAlert{SSL_AD_BAD_RECORD_MAC};
  const bool is_first_record = !std::exchange(has_received_record_, true);

  // The content is followed by its type and by any number of zeros.
  size_t size = body.size() - 1;
  while (size > 0 && get_byte(plaintext, size) == 0) --size;
  const uint8_t type = get_byte(plaintext, size);
  if (type == SSL3_RT_APPLICATION_DATA && handshake_input_.empty()) return size;

  std::string content(size, 0);
  for (size_t index = 0; index < size; ++index)
    content[index] = static_cast<char>(get_byte(plaintext, index));
  if (type == SSL3_RT_ALERT) {
    handle_alert(content);
  } else if (type == SSL3_RT_HANDSHAKE && size > 0) {
    if (is_first_record && content[0] == SSL3_MT_NEWSESSION_TICKET)
      ticket_record_.assign(record.begin(), record.end());
    handshake_input_ += content;
    handle_handshake_messages();
  } else {
    throw TlsAlert{SSL_AD_UNEXPECTED_MESSAGE};
  }
  return 0;
}

void TlsRecordLayer::handle_alert(std::string_view content) {
  if (content.size() != 2) throw TlsAlert{SSL_AD_DECODE_ERROR};
  const auto description = static_cast<uint8_t>(content[1]);
  // A close_notify follows it.
  if (description == SSL_AD_USER_CANCELLED) return;
  if (description != SSL_AD_CLOSE_NOTIFY) throw TlsAlert{description, true};
  has_received_close_notify_ = true;
}

void TlsRecordLayer::handle_handshake_messages() {
  std::span<const uint8_t> input = to_span(handshake_input_);
  while (input.size() >= message_header_size) {
    const uint8_t type = input[0];
    const size_t size = message_header_size + (size_t{input[1]} << 16 | size_t{input[2]} << 8 | input[3]);
    const bool is_ticket = type == SSL3_MT_NEWSESSION_TICKET && is_client_;
    if (!is_ticket && type != SSL3_MT_KEY_UPDATE) throw TlsAlert{SSL_AD_UNEXPECTED_MESSAGE};
    if (is_ticket ? size > max_message_size : size != message_header_size + 1)
      throw TlsAlert{SSL_AD_DECODE_ERROR};
    if (input.size() < size) break;
    if (!is_ticket) {
      // A change of keys must end its record.
      if (input.size() > size || ++key_update_count_ > max_key_update_count)
        throw TlsAlert{SSL_AD_UNEXPECTED_MESSAGE};
      if (input.back() > SSL_KEY_UPDATE_REQUESTED) throw TlsAlert{SSL_AD_ILLEGAL_PARAMETER};
      is_key_update_requested_ |= input.back() == SSL_KEY_UPDATE_REQUESTED;
      reader_.update_keys();
    }
    input = input.subspan(size);
  }
  handshake_input_.erase(0, handshake_input_.size() - input.size());
  if (handshake_input_.empty()) handshake_input_.shrink_to_fit();
}

}  // namespace tracksplit
