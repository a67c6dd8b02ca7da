#include "base/net/accepted_socket.h"

#include <array>

namespace tracksplit {

void apply_close_notify(int socket, const TlsSession& tls) {
  // A peer that performs a bidirectional TLS shutdown sends no FIN until this side closes.
  if (tls.has_received_close_notify()) shutdown(socket, SHUT_RD);
}

size_t decrypt_socket_input(int socket, TlsSession& tls, std::span<const uint8_t> ciphertext,
                            std::span<uint8_t> plaintext) {
  const size_t size = tls.decrypt(ciphertext, plaintext);
  apply_close_notify(socket, tls);
  return size;
}

void send_ciphertext(int socket, TlsSession& tls, std::span<const uint8_t> ciphertext) {
  if (ciphertext.empty()) return;
  // After a failure, sending the output fails too.
  const size_t size = std::max<ssize_t>(send(socket, ciphertext.data(), ciphertext.size(), MSG_NOSIGNAL), 0);
  tls.get_output().append(ciphertext.data() + size, ciphertext.size() - size);
}

int send_plaintext(int socket, TlsSession* tls, ByteQueue& plaintext) {
  if (tls == nullptr) return send_queue(socket, plaintext);
  TlsSession::CiphertextBuffer ciphertext;
  for (;;) {
    const int error = send_queue(socket, tls->get_output());
    if (error != 0) tls->get_output() = {};
    if (error != 0 || !tls->get_output().empty() || plaintext.empty()) return error;
    send_ciphertext(socket, *tls, std::span(ciphertext).first(tls->encrypt_batch(plaintext, ciphertext)));
  }
}

bool receive_plaintext(int socket, TlsSession* tls, std::string& plaintext) {
  std::array<uint8_t, TlsSession::max_record_size> received;
  const ssize_t size = recv(socket, received.data(), received.size(), 0);
  if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
  if (tls == nullptr) {
    plaintext.append(reinterpret_cast<const char*>(received.data()), size);
    return true;
  }
  std::array<uint8_t, 2 * TlsSession::max_record_size> decrypted;
  plaintext.append(reinterpret_cast<const char*>(decrypted.data()),
                   tls->decrypt(std::span(received).first(size), decrypted));
  return true;
}

}  // namespace tracksplit
