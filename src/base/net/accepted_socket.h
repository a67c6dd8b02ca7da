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

/// Reads once from `socket`, through `tls` unless that is null, and appends to `plaintext`. Returns false if
/// the connection has ended or failed.
bool receive_plaintext(int socket, TlsSession* tls, std::string& plaintext);

}  // namespace tracksplit
