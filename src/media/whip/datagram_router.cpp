#include "media/whip/datagram_router.h"

namespace tracksplit::whip {
namespace {

size_t count_ssrcs(const WhipConnection& connection) {
  return connection.get_transport() != nullptr ? connection.get_transport()->get_remote_ssrcs().size() : 0;
}

}  // namespace

void DatagramRouter::route_datagram(const Datagram& datagram) {
  const DatagramKind kind = classify_datagram(datagram.bytes);
  if (kind == DatagramKind::unknown) return;
  if (kind == DatagramKind::stun) return route_stun_message(datagram);
  WhipConnection* connection = find_connection(KeyKind::address, datagram.path.get_key());
  if (connection == nullptr && kind == DatagramKind::srtp) {
    if (const auto ssrc = find_ssrc(datagram.bytes))
      connection = find_connection(KeyKind::ssrc, std::to_string(*ssrc));
  }
  if (connection == nullptr) return;
  const size_t ssrc_count = count_ssrcs(*connection);
  connection->handle_datagram(datagram);
  if (count_ssrcs(*connection) != ssrc_count) update_routes(*connection);
}

void DatagramRouter::route_stun_message(const Datagram& datagram) {
  std::optional<BindingRequest> request;
  try {
    request = parse_binding_request(datagram.bytes);
  } catch (const MediaError&) {
    return;
  }
  WhipConnection* connection =
      request ? find_connection(KeyKind::username_fragment, request->username_fragment) : nullptr;
  if (connection == nullptr || !connection->handle_binding_request(*request, datagram)) return;
  update_routes(*connection);
  // A new session may reuse the address of one that has not timed out yet.
  if (connection->get_transport() != nullptr)
    routes_[{KeyKind::address, std::string(datagram.path.get_key())}] = connection;
}

void DatagramRouter::update_routes(WhipConnection& connection) {
  if (const auto previous = keys_.extract(&connection)) {
    for (const Key& key : previous.mapped()) {
      if (find_connection(key.first, key.second) == &connection) routes_.erase(key);
    }
  }
  const PeerTransport* transport = connection.get_transport();
  if (transport == nullptr) return;
  std::vector<Key>& keys = keys_[&connection];
  keys.emplace_back(KeyKind::username_fragment, transport->get_local_ice().username_fragment);
  for (const UdpPath& path : transport->get_paths()) keys.emplace_back(KeyKind::address, path.get_key());
  for (const uint32_t ssrc : transport->get_remote_ssrcs())
    keys.emplace_back(KeyKind::ssrc, std::to_string(ssrc));
  for (const Key& key : keys) routes_.try_emplace(key, &connection);
}

WhipConnection* DatagramRouter::find_connection(KeyKind kind, std::string_view value) const {
  const auto found = routes_.find({kind, std::string(value)});
  return found == routes_.end() ? nullptr : found->second;
}

}  // namespace tracksplit::whip
