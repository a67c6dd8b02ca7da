#pragma once

#include <map>

#include "media/whip/whip_connection.h"

namespace tracksplit::whip {

/// Finds the session of each datagram on the shared port: by the user name of a connectivity check, by the
/// address that passed one, or else by the SSRC.
class DatagramRouter {
 public:
  void route_datagram(const Datagram& datagram);
  /// Must follow a change of the credentials of `connection`, and its closing.
  void update_routes(WhipConnection& connection);

 private:
  enum class KeyKind : uint8_t { username_fragment, address, ssrc };
  using Key = std::pair<KeyKind, std::string>;

  WhipConnection* find_connection(KeyKind kind, std::string_view value) const;
  void route_stun_message(const Datagram& datagram);

  std::map<Key, WhipConnection*> routes_;
  std::map<const WhipConnection*, std::vector<Key>> keys_;
};

}  // namespace tracksplit::whip
