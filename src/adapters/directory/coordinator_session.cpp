#include "adapters/directory/coordinator_session.h"

#include <ranges>

#include "adapters/directory/control_link.h"

namespace tracksplit {
namespace {

constexpr Timing link_timing{control_timing.heartbeat_interval, coordinator_takeover_timeout,
                             control_timing.close_timeout};
/// A coordinator whose store is behind counts on hearing every node soon.
constexpr RetryOptions retry_options{.min_backoff = control_timing.heartbeat_interval / 2,
                                     .max_backoff = control_timing.heartbeat_interval * 3 / 2,
                                     .min_attempt_timeout = view_transfer_timeout,
                                     .max_attempt_timeout = 4 * view_transfer_timeout,
                                     .refill_interval = control_timing.heartbeat_interval};

}  // namespace

CoordinatorSession::CoordinatorSession(Runtime& runtime, Hello self,
                                       const std::vector<std::string>& addresses, Handlers handlers)
    : runtime_(runtime),
      self_(self),
      handlers_(std::move(handlers)),
      listed_count_(addresses.size()),
      retry_policy_(retry_options),
      timer_(runtime.create_timer([this] { update_session(); })) {
  for (const std::string& address : addresses) add_peer(address);
}

void CoordinatorSession::mark_accepted() {
  deadline_.reset();
  retry_policy_.record_success();
}

void CoordinatorSession::restart() {
  if (current_ == nullptr) return;
  retry_revision_ = current_->notice.leader_revision;
  retry_time_ = retry_policy_.schedule_retry(runtime_.now(), runtime_.generate_random());
  end_session();
}

bool CoordinatorSession::probe_coordinator() {
  return current_ != nullptr &&
         current_->pool->probe_link(*current_->link) <
             2 * current_->link->get_round_trip_time() + default_timing.get_min_jitter() / 2;
}

void CoordinatorSession::add_peer(const std::string& address) {
  Peer& peer = peers_.emplace_back(Peer{.address = address});
  peer.pool = std::make_unique<LinkPool>(
      runtime_, self_,
      LinkPool::Handlers{.on_frame = [this, &peer](Link&, const Frame& frame) { handle_frame(peer, frame); },
                         .on_up =
                             [this, &peer](Link& link) {
                               if (peer.serial == 0) link.send(ResetSession{++peer.serial});
                               schedule_update();
                             },
                         .on_down = [this, &peer](Link&, LinkLoss loss) { handle_link_down(peer, loss); }},
      link_timing);
  runtime_.prefetch_address(address);
  peer.link = &peer.pool->dial_peer(NodeId::none, address);
}

void CoordinatorSession::handle_frame(Peer& peer, const Frame& frame) {
  if (frame.type == CoordinatorNotice::type) {
    const int64_t previous_revision = peer.notice.leader_revision;
    peer.notice = decode<CoordinatorNotice>(frame.body);
    if (&peer == current_ && peer.notice.leader_revision != previous_revision) end_session();
    schedule_update();
  } else if (&peer == current_ && peer.notice.session_serial == peer.serial) {
    if (deadline_) deadline_ = retry_policy_.get_attempt_deadline(runtime_.now());
    handlers_.on_frame(frame);
  }
}

void CoordinatorSession::handle_link_down(Peer& peer, LinkLoss loss) {
  if (&peer == current_) end_session();
  if (loss == LinkLoss::silent) return;
  peer.serial = 0;
  peer.notice = {};
}

void CoordinatorSession::update_session() {
  const Instant now = runtime_.now();
  if (deadline_ && now >= *deadline_) {
    retry_policy_.record_timeout();
    restart();
  }
  update_unlisted_peer();
  // A deposed coordinator may not know it yet, but its successor has a higher revision.
  Peer* leader = nullptr;
  for (Peer& peer : peers_) {
    if (peer.link->is_up() && peer.notice.leader_revision > (leader ? leader->notice.leader_revision : 0))
      leader = &peer;
  }
  if (current_ != nullptr && leader != nullptr &&
      current_->notice.leader_revision < leader->notice.leader_revision)
    end_session();
  if (current_ == nullptr && leader != nullptr) {
    if (leader->notice.leader_revision == retry_revision_ && now < retry_time_)
      return timer_->start_at(retry_time_);
    current_ = leader;
    deadline_ = retry_policy_.get_attempt_deadline(now);
    handlers_.on_start();
  }
  if (deadline_) timer_->start_at(*deadline_);
}

void CoordinatorSession::end_session() {
  Peer& peer = *std::exchange(current_, nullptr);
  peer.link->send(ResetSession{++peer.serial});
  deadline_.reset();
  schedule_update();
  handlers_.on_end();
}

void CoordinatorSession::update_unlisted_peer() {
  const auto listed_peers = std::views::take(std::views::all(peers_), static_cast<ptrdiff_t>(listed_count_));
  const auto is_listed = [&](const std::string& address) {
    return std::ranges::any_of(listed_peers, [&](const Peer& peer) {
      return peer.address == address || peer.notice.address == address;
    });
  };
  if (peers_.size() > listed_count_ && current_ != &peers_.back() && is_listed(peers_.back().address))
    peers_.pop_back();
  if (current_ != nullptr) return;
  for (const Peer& peer : listed_peers) {
    if (peer.link->is_up() && peer.notice.leader_revision != 0) return;
  }
  for (const Peer& peer : listed_peers) {
    const std::string& address = peer.notice.leader_address;
    if (!peer.link->is_up() || address.empty() || is_listed(address)) continue;
    if (peers_.back().address == address) return;
    if (peers_.size() > listed_count_) peers_.pop_back();
    return add_peer(address);
  }
}

}  // namespace tracksplit
