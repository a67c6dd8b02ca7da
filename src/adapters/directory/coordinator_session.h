#pragma once

#include <list>

#include "adapters/links/link_pool.h"
#include "base/core/retry_policy.h"
#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// Keeps a link to every coordinator, and a session on the link to the active one. Links outlast sessions, so
/// neither a failover nor a rejection costs a handshake.
class CoordinatorSession {
 public:
  struct Handlers {
    /// Send RegisterNode now.
    std::function<void()> on_start;
    /// Messages in either direction may be lost.
    std::function<void()> on_end;
    /// Only frames of the current session.
    std::function<void(const Frame&)> on_frame;
  };

  /// `self` identifies the links.
  CoordinatorSession(Runtime& runtime, Hello self, const std::vector<std::string>& addresses,
                     Handlers handlers);

  /// Does nothing without a session.
  template <class Message>
  void send(const Message& message) {
    if (current_ != nullptr) current_->link->send(message);
  }
  /// The coordinator has accepted the registration, so the session no longer has a deadline.
  void mark_accepted();
  /// Ends the session, and starts the next one after a backoff, or at once with another coordinator.
  void restart();

  /// A coordinator has the registration, and has not answered it yet.
  bool is_registering() const { return deadline_.has_value(); }
  /// The coordinator of the session has not missed a heartbeat.
  bool is_responsive() const { return current_ != nullptr && !current_->link->is_suspected(); }
  Duration get_round_trip_time() const {
    return current_ != nullptr ? current_->link->get_round_trip_time() : 0us;
  }
  /// Like is_responsive, but it tests the link without waiting for a heartbeat.
  bool probe_coordinator();

 private:
  struct Peer {
    std::string address;
    /// A pool dials only one peer whose id is unknown.
    std::unique_ptr<LinkPool> pool;
    Link* link = nullptr;
    /// Of the latest ResetSession on the connection, or zero before it.
    uint64_t serial = 0;
    CoordinatorNotice notice;
  };

  void add_peer(const std::string& address);
  void handle_frame(Peer& peer, const Frame& frame);
  void handle_link_down(Peer& peer, LinkLoss loss);
  void schedule_update() { timer_->start_at(runtime_.now()); }
  void update_session();
  void end_session();
  /// Dials the leader that a standby names, if the configured addresses do not lead to it.
  void update_unlisted_peer();

  Runtime& runtime_;
  const Hello self_;
  Handlers handlers_;
  /// One for each configured address, and then at most one unlisted leader.
  std::list<Peer> peers_;
  size_t listed_count_;
  Peer* current_ = nullptr;
  RetryPolicy retry_policy_;
  /// After a restart, the coordinator with `retry_revision_` gets no registration before `retry_time_`.
  int64_t retry_revision_ = 0;
  Instant retry_time_;
  /// Set while a registration is not accepted.
  std::optional<Instant> deadline_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
