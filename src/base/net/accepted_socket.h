#pragma once

#include "base/net/socket.h"
#include "base/net/tls.h"

namespace tracksplit {

/// An open connection that belongs to no event loop, so it can move to another thread.
struct AcceptedSocket {
  UniqueDescriptor socket;
  /// Null is plaintext.
  std::unique_ptr<TlsSession> tls;
  /// Plaintext that has been read but not handled.
  Bytes input;
};

/// Like TlsSession::decrypt, for `ciphertext` that was read from `socket`. After a close_notify, the next
/// read of `socket` reports the end of the stream, as after a FIN.
size_t decrypt_socket_input(int socket, TlsSession& tls, std::span<const uint8_t> ciphertext,
                            std::span<uint8_t> plaintext);

/// Reads once from `socket`, through `tls` unless that is null, and appends to `plaintext`. Returns false if
/// the connection has ended or failed.
bool receive_plaintext(int socket, TlsSession* tls, std::string& plaintext);

}  // namespace tracksplit
