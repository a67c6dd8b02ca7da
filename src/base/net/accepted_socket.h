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

/// If `tls` has received a close_notify, the next read of `socket` reports the end of the stream.
void apply_close_notify(int socket, const TlsSession& tls);

/// TlsSession::decrypt for `ciphertext` that was read from `socket`, followed by apply_close_notify.
size_t decrypt_socket_input(int socket, TlsSession& tls, std::span<const uint8_t> ciphertext,
                            std::span<uint8_t> plaintext);

/// Sends what TlsSession::encrypt has written to `ciphertext`, and appends the unsent rest to its output.
void send_ciphertext(int socket, TlsSession& tls, std::span<const uint8_t> ciphertext);

/// Like send_queue, through the established session `tls` unless that is null. If the socket is full, the
/// session's output or, without a session, `plaintext` is not empty.
int send_plaintext(int socket, TlsSession* tls, ByteQueue& plaintext);

/// Reads once from `socket`, through `tls` unless that is null, and appends to `plaintext`. Returns false if
/// the connection has ended or failed. It ignores a close_notify, after which an HTTP client may still read.
/// Throws TlsError.
bool receive_plaintext(int socket, TlsSession* tls, std::string& plaintext);

}  // namespace tracksplit
