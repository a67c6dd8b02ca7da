#pragma once

#include <list>

#include "adapters/links/link_pool.h"

namespace tracksplit {

/// The operator's connections to the active coordinator. Each carries one request at a time, and then stays
/// open for the next, which so needs neither a search for the coordinator nor a TLS handshake.
class CoordinatorConnections {
 public:
  struct Call {
    std::function<void(Link&)> send_request;
    Duration timeout{};
    /// Runs once, never inside send_call. It gets null if no reply has come, and returns whether the
    /// coordinator is still the active one.
    std::function<bool(const Frame*)> on_reply;
  };

  explicit CoordinatorConnections(Runtime& runtime) : runtime_(runtime) {}

  /// Returns the address of the coordinator that has answered last, while it is responsive.
  std::optional<std::string> find_active_address() const;
  void send_call(const std::string& address, Call call);

 private:
  struct Connection {
    std::string address;
    std::unique_ptr<LinkPool> links;
    LinkId link = LinkId::none;
    /// Ends the call, or the idle connection.
    std::unique_ptr<Timer> timer;
    std::optional<Call> call;
    std::optional<Frame> reply;
    /// It has had a reply of the active coordinator, and no failure since.
    bool is_reusable = false;

    bool is_usable() const { return is_reusable && links->find(link)->is_responsive(); }
  };
  using Iterator = std::list<Connection>::iterator;

  Iterator open_connection(const std::string& address);
  void handle_timer(Iterator connection);

  Runtime& runtime_;
  std::list<Connection> connections_;
};

}  // namespace tracksplit
