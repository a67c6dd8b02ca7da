#pragma once

#include <optional>

#include "base/net/certificate_names.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {

/// The directory name of the credentials of `role`.
std::string_view get_credentials_holder(Role role);

/// What a peer's certificate allows. A violation throws CodedProtocolError, which closes the connection.
class PeerPermissions {
 public:
  /// Allows everything.
  PeerPermissions() = default;
  /// The operator's certificate allows everything, and so does a connection without TLS.
  explicit PeerPermissions(const CertificateNames& names);

  /// A coordinator forwards the requests of its admin API.
  bool allows_operator_commands() const { return !role_ || role_ == Role::coordinator; }
  void require_role(Role role) const;
  void require_message_type(MessageType type) const;

 private:
  /// Empty if the peer is not restricted.
  std::optional<Role> role_;
};

}  // namespace tracksplit
