#include "app/admin/coordinator_connections.h"

#include "adapters/directory/control_link.h"

namespace tracksplit {
namespace {

constexpr Duration idle_timeout = 5min;

}  // namespace

std::optional<std::string> CoordinatorConnections::find_active_address() const {
  const auto connection = std::ranges::find_if(connections_, &Connection::is_usable);
  return connection == connections_.end() ? std::nullopt : std::optional(connection->address);
}

void CoordinatorConnections::send_call(const std::string& address, Call call) {
  auto connection = std::ranges::find_if(connections_, [&](const Connection& candidate) {
    return !candidate.call && candidate.address == address && candidate.is_usable();
  });
  if (connection == connections_.end()) {
    connection = open_connection(address);
  } else {
    call.send_request(*connection->links->find(connection->link));
  }
  connection->timer->start_at(runtime_.now() + call.timeout);
  connection->call = std::move(call);
}

CoordinatorConnections::Iterator CoordinatorConnections::open_connection(const std::string& address) {
  const auto connection = connections_.insert(connections_.end(), {.address = address});
  connection->timer = runtime_.create_timer([this, connection] { handle_timer(connection); });
  const auto handle_frame = [this, connection](Link&, const Frame& frame) {
    connection->reply = frame;
    connection->timer->start_at(runtime_.now());
  };
  // A deposed coordinator closes its connections. The link must not dial again and repeat the request.
  const auto handle_loss = [this, connection](Link& link, LinkLoss) {
    connection->is_reusable = false;
    connection->links->close_link(link.get_id());
    connection->timer->start_at(runtime_.now());
  };
  connection->links = std::make_unique<LinkPool>(
      runtime_, Hello{NodeId{generate_nonzero_random(runtime_)}, Role::coordinator},
      LinkPool::Handlers{.on_frame = handle_frame,
                         .on_up = [connection](Link& link) { connection->call->send_request(link); },
                         .on_down = handle_loss},
      control_timing);
  connection->link = connection->links->dial_peer(NodeId::none, address).get_id();
  return connection;
}

void CoordinatorConnections::handle_timer(Iterator connection) {
  // The handler may send the next call, so the connection is available before it runs.
  const std::optional<Call> call = std::exchange(connection->call, std::nullopt);
  const std::optional<Frame> reply = std::exchange(connection->reply, std::nullopt);
  connection->is_reusable = call && reply && connection->links->find(connection->link) != nullptr;
  connection->timer->start_at(runtime_.now() + idle_timeout);
  if (call && !call->on_reply(reply ? &*reply : nullptr)) {
    for (Connection& other : connections_) other.is_reusable &= other.address != connection->address;
  }
  if (!connection->is_reusable && !connection->call) connections_.erase(connection);
}

}  // namespace tracksplit
