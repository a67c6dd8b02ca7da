#include "adapters/links/link_pool.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <map>

#include "adapters/links/failure_detector.h"
#include "base/core/frame_samples.h"
#include "base/net/frame_splitter.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {
namespace {

/// Deadlines that are closer together than this share one pass over the links.
constexpr Duration min_check_interval = default_timing.get_min_jitter() / 4;
/// A lost packet that no later one follows then costs no more than one that a heartbeat follows. A value
/// below TCP's acknowledgement delay of 40 ms adds a fifth more packets (journal/packet-loss.md).
constexpr Duration min_retransmission_timeout = default_timing.heartbeat_interval;
constexpr size_t max_handshake_body_size = 4096;
constexpr size_t max_unidentified_connection_count = 4096;
/// Each peer opens one or two.
constexpr size_t max_accepted_connection_count = 16'384;
/// Above every type of this protocol version.
constexpr size_t counted_message_type_count = 600;

/// Throws CodedProtocolError if `link` must not accept `hello`.
void validate_hello(const ManagedLink& link, const Hello& hello, NodeId self) {
  if (hello.version < min_peer_protocol_version) {
    throw CodedProtocolError(
        ErrorCode::unsupported_version,
        fmt::format("peer protocol version {} is below this node's minimum of {}: "
                    "nodes of release 0.4.0 and earlier cannot share a cluster with later ones",
                    hello.version, min_peer_protocol_version));
  }
  const NodeId expected = link.is_dialed_ ? link.dialed_peer : hello.expected_peer;
  const NodeId actual = link.is_dialed_ ? hello.node : self;
  if (expected != NodeId::none && expected != actual) {
    throw CodedProtocolError(ErrorCode::unavailable,
                             fmt::format("expected node {:x} at this address, found node {:x}",
                                         to_integer(expected), to_integer(actual)));
  }
  // Every node uses Role::coordinator on its directory links, and no receiver trusts that role.
  if (hello.role != Role::coordinator) link.permissions_.require_role(hello.role);
}

}  // namespace

class LinkPool::Impl {
 public:
  Impl(Runtime& runtime, Hello self, Handlers handlers, Timing timing)
      : runtime_(runtime),
        self_{.node = self.node, .role = self.role, .version = peer_protocol_version},
        handlers_(std::move(handlers)),
        timing_(timing),
        check_timer_(runtime.create_timer([this] { check_links(); })) {}

  std::string listen(const std::string& address) {
    listeners_.push_back(runtime_.listen(address, [this](std::unique_ptr<Connection> connection) {
      if (unidentified_count_ >= max_unidentified_connection_count) remove_oldest_unidentified_link();
      if (links_.size() - dialed_links_.size() >= max_accepted_connection_count) return report_refusal();
      ++unidentified_count_;
      attach_connection(create_link(), std::move(connection));
    }));
    return listeners_.back()->get_address();
  }

  Link& dial_peer(NodeId peer, const std::string& address) {
    ManagedLink*& link = dialed_links_[peer];
    if (link == nullptr) {
      link = &create_link();
      link->is_dialed_ = true;
      link->dialed_peer = link->peer_.node = peer;
    } else if (link->address == address) {
      return *link;
    }
    link->address = address;
    // A refused connection costs its peer little, and a restarted peer is needed soon.
    link->retry.emplace(RetryOptions{.max_backoff = default_timing.silence_timeout,
                                     .min_attempt_timeout = timing_.get_handshake_timeout(),
                                     .max_attempt_timeout = timing_.close_timeout,
                                     .refill_interval = default_timing.silence_timeout / 2});
    link->has_unreported_close |= link->is_identified;
    detach_connection(*link);
    if (link->has_unreported_close) {
      schedule_check({});
    } else {
      connect(*link);
    }
    return *link;
  }

  void remove_link(LinkId id) {
    auto entry = links_.extract(id);
    if (entry.empty()) return;
    ManagedLink& link = *entry.mapped();
    if (link.is_dialed_) dialed_links_.erase(link.dialed_peer);
    if (!link.is_dialed_ && !link.is_identified) --unidentified_count_;
    links_by_id_.erase(id);
    detach_connection(link);
    // A handler on the stack may still refer to the link.
    removed_links_.push_back(std::move(entry.mapped()));
  }

  float compute_late_echo_share() const {
    std::vector<float> shares;
    for (const auto& [id, link] : links_) {
      if (!link->is_identified || link->peer_.is_urgent) continue;
      // One late round trip may come from a single incident.
      const size_t count = std::max<size_t>(link->late_echoes.count(), 1) - 1;
      shares.push_back(static_cast<float>(count) / static_cast<float>(link->late_echoes.size()));
    }
    std::ranges::sort(shares);
    return shares.size() < 3 ? 0 : shares[(shares.size() - 1) / 2];
  }

  const NetworkMeter& get_network_meter() const { return network_; }
  const Timing& get_timing() const { return timing_; }

  Link* find(LinkId id) const {
    const auto found = links_by_id_.find(id);
    return found == links_by_id_.end() ? nullptr : found->second;
  }

  Link* find_dialed(NodeId peer) const {
    const auto found = dialed_links_.find(peer);
    return found == dialed_links_.end() ? nullptr : found->second;
  }

  bool has_responsive_link() const {
    return std::ranges::any_of(links_, [](const auto& item) {
      const ManagedLink& link = *item.second;
      return !link.peer_.is_urgent && link.is_responsive();
    });
  }

 private:
  /// A peer finishes its handshake within a few round trips, so idle connections cannot keep it out.
  void remove_oldest_unidentified_link() {
    const auto oldest = std::ranges::find_if(
        links_, [](const auto& item) { return !item.second->is_dialed_ && !item.second->is_identified; });
    if (oldest != links_.end()) remove_link(oldest->first);
  }

  void report_refusal() {
    if (runtime_.now() < next_refusal_report_time_) return;
    next_refusal_report_time_ = runtime_.now() + 10s;
    spdlog::warn("refusing peers: at max_accepted_connection_count={}", max_accepted_connection_count);
  }

  ManagedLink& create_link() {
    const LinkId id{++link_count_};
    ManagedLink& link = *(links_[id] = std::make_unique<ManagedLink>());
    link.runtime_ = &runtime_;
    link.id_ = id;
    links_by_id_[id] = &link;
    return link;
  }

  /// Returns the role's JSON object with the members of the links and the process added.
  std::string get_status(const StatusRequest& request) const {
    std::string json = handlers_.on_status ? handlers_.on_status(request) : "{}";
    const std::string process = runtime_.get_process_status();
    if (process == "{}" || json == "{}" || !json.ends_with('}')) return json;
    if (request.has_frame_samples)
      json.insert(json.size() - 1, R"(,"frame_samples":)" + format_frame_samples());
    std::vector<std::string> links;
    for (const auto& [id, link] : links_) {
      // Control links carry no channel, and a coordinator has one for each node.
      if (link->received_size == 0 || link->get_peer_role() == Role::coordinator) continue;
      links.push_back(fmt::format(R"({{"link_id":{},"peer_id":{},"received_bytes":{}}})", to_integer(id),
                                  to_integer(link->get_peer()), link->received_size));
    }
    std::vector<std::string> sizes;
    for (size_t type = 0; type < received_sizes_.size(); ++type) {
      if (received_sizes_[type] != 0) sizes.push_back(fmt::format(R"("{}":{})", type, received_sizes_[type]));
    }
    return json.insert(
        json.size() - 1,
        fmt::format(R"(,"false_alarm_count":{},"network_delay_us":{},"received_bytes_by_type":{{{}}},)"
                    R"("links":[{}],"process":{})",
                    false_alarm_count_, network_.get_network_delay().count(), fmt::join(sizes, ","),
                    fmt::join(links, ","), process));
  }

  void connect(ManagedLink& link) {
    attach_connection(link, runtime_.connect(link.address));
    Hello hello = self_;
    hello.expected_peer = link.dialed_peer;
    link.send(hello);
  }

  void open_urgent_connection(ManagedLink& link) {
    const bool is_in_progress =
        link.urgent_connection_ != nullptr &&
        link.urgent_connection_->get_phase() == ConnectionPhase::handshaking &&
        runtime_.now() < link.retry->get_attempt_deadline(link.urgent_connection_->get_last_progress_time());
    if (is_in_progress) return;
    close_urgent_connection(link);
    if (!link.retry->try_hedge(runtime_.get_observed_time())) return;
    link.urgent_connection_ = runtime_.connect(link.address);
    link.urgent_connection_->set_handlers({
        .on_frame =
            [&link](const Frame& frame) {
              link.is_urgent_connection_up_ = frame.type == Hello::type;
              link.urgent_connection_->set_min_retransmission_timeout(min_retransmission_timeout);
            },
        .on_close = [&link](const std::string&) { close_urgent_connection(link); },
    });
    Hello hello = self_;
    hello.expected_peer = link.get_peer();
    hello.is_urgent = true;
    link.urgent_connection_->send(hello);
  }

  static void close_urgent_connection(ManagedLink& link) {
    link.is_urgent_connection_up_ = false;
    link.urgent_connection_.reset();
  }

  bool is_fenced(NodeId node) const { return handlers_.is_fenced && handlers_.is_fenced(node); }

  void attach_connection(ManagedLink& link, std::unique_ptr<Connection> connection) {
    connection->set_max_body_size(max_handshake_body_size);
    connection->set_handlers({
        .on_frame = [this, &link](const Frame& frame) { handle_frame(link, frame); },
        .on_close = [this, &link](const std::string& reason) { fail_link(link, reason); },
    });
    link.last_progress_time = connection->get_last_progress_time();
    link.connection_ = std::move(connection);
    link.connect_time = link.silence_start = runtime_.get_observed_time();
    schedule_check(timing_.heartbeat_interval);
  }

  static void detach_connection(ManagedLink& link) {
    link.flush_deferred();
    link.connection_.reset();
    close_urgent_connection(link);
    link.is_identified = link.is_up_ = link.is_silent_to_peer_ = link.is_suspected_by_peer_ =
        link.is_peer_lagging = false;
    link.is_idle_ = link.is_peer_idle_ = false;
    link.request_time_.reset();
    link.min_round_trip_time = Duration::max();
    link.congestion_probes.clear();
  }

  void handle_frame(ManagedLink& link, const Frame& frame) {
    if (frame.type == Error::type) {
      const auto error = decode<Error>(frame.body);
      if (link.is_identified) {
        spdlog::warn("peer reported an error: peer={:x} message={:?}", to_integer(link.get_peer()),
                     error.message);
      }
      return fail_link(link, error.message);
    }
    if (!link.is_identified) return handle_first_frame(link, frame);
    link.received_size += frame_header_size + frame.body.size();
    if (frame.type < received_sizes_.size())
      received_sizes_[frame.type] += frame_header_size + frame.body.size();
    if (!link.peer_.is_urgent) {
      record_arrival(link, runtime_.get_observed_time());
      detector_.record_message(link, frame.type);
    }
    // A handler may have hung up.
    if (!link.is_up_ || frame.type == Heartbeat::type || frame.type == IdleHeartbeat::type) return;
    if (frame.type == SilenceReport::type) {
      const auto report = decode<SilenceReport>(frame.body);
      link.is_silent_to_peer_ = report.is_silent;
      link.is_suspected_by_peer_ = report.is_suspected;
      if (report.is_suspected) record_trouble(link);
      if (report.is_suspected && handlers_.on_suspicion_change) handlers_.on_suspicion_change(link);
    } else if (frame.type == Echo::type) {
      network_.handle_echo(link, decode<Echo>(frame.body));
    } else if (handlers_.on_frame) {
      link.permissions_.require_message_type(frame.type);
      handlers_.on_frame(link, frame);
    }
  }

  void record_arrival(ManagedLink& link, Instant arrival_time) {
    detector_.record_arrival(link, arrival_time);
    if (!link.is_up_) {
      end_silence(link);
    } else if (link.is_suspected_) {
      ++false_alarm_count_;
      set_suspected(link, false);
    }
  }

  void record_trouble(const ManagedLink& link) {
    detector_.record_trouble(link);
    if (detector_.is_probe_due()) schedule_check({});
  }

  void set_suspected(ManagedLink& link, bool is_suspected) const {
    link.is_suspected_ = is_suspected;
    // Only nodes with clients act on it.
    if (link.get_peer_role() == Role::ingest || link.get_peer_role() == Role::edge)
      link.send(SilenceReport{.is_suspected = is_suspected});
    if (handlers_.on_suspicion_change) handlers_.on_suspicion_change(link);
  }

  void handle_first_frame(ManagedLink& link, const Frame& frame) {
    link.permissions_ = PeerPermissions(link.connection_->get_certificate_names());
    if (frame.type == StatusRequest::type && !link.is_dialed_) {
      const auto request = decode<StatusRequest>(frame.body);
      link.send(StatusReply{get_status(request)});
      return remove_link(link.id_);
    }
    if (frame.type != Hello::type) {
      throw ProtocolError(fmt::format(
          "this is a peer port: expected Hello or StatusRequest, received message type {}", frame.type));
    }
    const auto hello = decode<Hello>(frame.body);
    validate_hello(link, hello, self_.node);
    if (is_fenced(hello.node)) {
      throw CodedProtocolError(ErrorCode::unauthorized,
                               fmt::format("node {:x} was declared lost", to_integer(hello.node)));
    }
    if (!link.is_dialed_) {
      --unidentified_count_;
      link.send(self_);
    }
    link.peer_ = hello;
    link.is_identified = true;
    if (link.is_dialed_) link.retry->record_success();
    link.connection_->set_max_body_size(max_frame_body_size);
    link.connection_->set_min_retransmission_timeout(min_retransmission_timeout);
    if (hello.is_urgent) {
      link.is_up_ = true;
    } else {
      link.next_echo_time = {};
      mark_up(link);
    }
  }

  void mark_up(ManagedLink& link) {
    link.is_up_ = true;
    link.is_suspected_ = false;
    link.silence_start = runtime_.get_observed_time();
    // After a silence, the old connection may wait seconds for TCP's next retransmission.
    if (link.has_urgent_messages) open_urgent_connection(link);
    if (handlers_.on_up) handlers_.on_up(link);
  }

  void end_silence(ManagedLink& link) {
    link.send(SilenceReport{.is_silent = false});
    mark_up(link);
  }

  void report_loss(ManagedLink& link, LinkLoss loss) const {
    link.is_up_ = false;
    if (handlers_.on_down) handlers_.on_down(link, loss);
  }

  void fail_link(ManagedLink& link, std::string_view reason) {
    spdlog::debug("link closed: peer={:x} address={} reason={:?}", to_integer(link.get_peer()), link.address,
                  reason);
    const bool was_reported_up = link.is_identified && !link.peer_.is_urgent;
    if (was_reported_up && link.is_up_) record_trouble(link);
    if (link.is_dialed_) {
      detach_connection(link);
      const Instant observed_time = runtime_.get_observed_time();
      link.reconnect_time = link.retry->schedule_retry(observed_time, runtime_.generate_random());
      schedule_check(link.reconnect_time - observed_time);
    } else {
      remove_link(link.id_);
      if (was_reported_up) remove_urgent_links(link.get_peer());
    }
    if (was_reported_up) report_loss(link, LinkLoss::closed);
  }

  /// Urgent links carry no heartbeats and cannot detect a failure, so they are removed with the peer's main
  /// link.
  void remove_urgent_links(NodeId peer) {
    std::vector<LinkId> ids;
    for (const auto& [id, link] : links_) {
      if (link->peer_.is_urgent && link->get_peer() == peer) ids.push_back(id);
    }
    for (const LinkId id : ids) remove_link(id);
  }

  void schedule_check(Duration delay) {
    const Instant deadline = runtime_.now() + delay;
    if (check_timer_->is_running() && next_check_time_ <= deadline) return;
    next_check_time_ = deadline;
    check_timer_->start_at(deadline);
  }

  void check_links() {
    removed_links_.clear();
    const Instant now = runtime_.now();
    const Instant observed_time = runtime_.get_observed_time();
    const bool is_fence_check_due = now >= next_fence_check_time_;
    if (is_fence_check_due) next_fence_check_time_ = now + timing_.silence_timeout;

    // Handlers may add and remove links; removed ones stay allocated until the next check.
    checked_links_.clear();
    for (const auto& [id, link] : links_) checked_links_.push_back(link.get());
    network_.measure_congestion(checked_links_);
    Duration delay = timing_.heartbeat_interval;
    for (ManagedLink* link : checked_links_) {
      link->shared_jitter_ = std::max(network_.get_congestion_jitter(), network_.get_common_lateness());
      if (is_fence_check_due && link->is_identified && is_fenced(link->get_peer())) {
        fail_link(*link, "the peer was declared lost");
      } else if (link->connection_ != nullptr) {
        if (link->peer_.is_urgent) continue;
        if (link->is_identified) delay = std::min(delay, send_periodic_messages(*link));
        delay = std::min(delay, check_connection(*link, now, observed_time));
      } else if (find(link->id_) != nullptr) {
        delay = std::min(delay, check_reconnect(*link, observed_time));
      }
    }
    if (detector_.is_probe_due()) {
      detector_.probe_idle_links(checked_links_);
      delay = std::min(delay, timing_.get_min_jitter());
    }
    last_check_observed_time_ = observed_time;
    if (!links_.empty()) schedule_check(std::max(delay, min_check_interval));
  }

  /// Returns the time until the next heartbeat is due.
  Duration send_periodic_messages(ManagedLink& link) {
    if (link.is_up_ && network_.is_echo_due(link)) {
      network_.send_echo(link);
      if (link.has_urgent_messages && link.urgent_connection_ == nullptr) open_urgent_connection(link);
    }
    return detector_.send_heartbeat_if_due(link);
  }

  void check_attempt(ManagedLink& link, Instant observed_time) {
    if (observed_time - link.connect_time < timing_.get_handshake_timeout()) return;
    // Until the host accepts, it has spent nothing on the attempt, and a new one beats TCP's backoff.
    if (link.connection_->get_phase() == ConnectionPhase::connecting)
      return fail_link(link, "connect timeout");
    const Instant progress_time = link.connection_->get_last_progress_time();
    if (std::exchange(link.last_progress_time, progress_time) != progress_time)
      link.connect_time = std::max(link.connect_time, observed_time - (runtime_.now() - progress_time));
    if (observed_time < link.retry->get_attempt_deadline(link.connect_time)) return;
    link.retry->record_timeout();
    fail_link(link, "handshake timeout");
  }

  /// Returns the time until the link needs another check.
  Duration check_connection(ManagedLink& link, Instant now, Instant observed_time) {
    if (!link.is_identified) {
      if (link.is_dialed_) {
        check_attempt(link, observed_time);
      } else if (observed_time - link.connect_time >= timing_.close_timeout) {
        fail_link(link, "handshake timeout");
      }
      return Duration::max();
    }
    const Instant receive_time = link.connection_->get_last_receive_time();
    if (std::exchange(link.last_receive_time, receive_time) != receive_time) {
      // The bytes of an incomplete frame count too. They arrived after the previous check, even if a stall
      // since then makes them look older.
      record_arrival(link, std::max({link.silence_start, last_check_observed_time_,
                                     observed_time - (now - receive_time)}));
    }
    using Verdict = FailureDetector::Verdict;
    const auto [verdict, delay] = detector_.judge_silence(link);
    if (verdict >= Verdict::suspected && link.is_up_ && !link.is_suspected_) {
      detector_.record_trouble(link);
      set_suspected(link, true);
    }
    if (verdict >= Verdict::failed && link.is_up_) {
      spdlog::info("peer is silent: peer={:x} silence_ms={}", to_integer(link.get_peer()),
                   (observed_time - link.silence_start) / 1ms);
      link.send(SilenceReport{.is_silent = true});
      report_loss(link, LinkLoss::silent);
    } else if (verdict == Verdict::disconnected && link.is_identified) {
      fail_link(link, "silence timeout");
    }
    return delay;
  }

  /// Returns the time until the link needs another check.
  Duration check_reconnect(ManagedLink& link, Instant observed_time) {
    if (std::exchange(link.has_unreported_close, false)) {
      link.reconnect_time = observed_time;
      report_loss(link, LinkLoss::closed);
      return {};
    }
    if (observed_time < link.reconnect_time) return link.reconnect_time - observed_time;
    connect(link);
    return Duration::max();
  }

  Runtime& runtime_;
  const Hello self_;
  const Handlers handlers_;
  const Timing timing_;

  uint64_t link_count_ = 0;
  size_t unidentified_count_ = 0;
  /// Suspicions that ended before the failure timeout.
  uint64_t false_alarm_count_ = 0;
  /// By message type.
  std::vector<uint64_t> received_sizes_ = std::vector<uint64_t>(counted_message_type_count);
  /// Ordered, so that a simulation replays exactly.
  std::map<LinkId, std::unique_ptr<ManagedLink>> links_;
  absl::flat_hash_map<LinkId, ManagedLink*> links_by_id_;
  absl::flat_hash_map<NodeId, ManagedLink*> dialed_links_;
  std::vector<std::unique_ptr<ManagedLink>> removed_links_;
  std::vector<ManagedLink*> checked_links_;
  std::vector<std::unique_ptr<Listener>> listeners_;

  std::unique_ptr<Timer> check_timer_;
  Instant next_check_time_;
  NetworkMeter network_{runtime_, self_.node, timing_};
  FailureDetector detector_{runtime_, network_, timing_};
  Instant next_fence_check_time_;
  Instant next_refusal_report_time_;
  Instant last_check_observed_time_;
};

LinkPool::LinkPool(Runtime& runtime, Hello self, Handlers handlers, Timing timing)
    : impl_(std::make_unique<Impl>(runtime, self, std::move(handlers), timing)) {}

LinkPool::~LinkPool() = default;

std::string LinkPool::listen(const std::string& address) { return impl_->listen(address); }

Link& LinkPool::dial_peer(NodeId peer, const std::string& address) { return impl_->dial_peer(peer, address); }

void LinkPool::enable_urgent_messages(Link& link) {
  static_cast<ManagedLink&>(link).has_urgent_messages = true;
}

void LinkPool::set_peer_lagging(Link& link, bool is_lagging) {
  static_cast<ManagedLink&>(link).is_peer_lagging = is_lagging;
}

Duration LinkPool::probe_link(Link& link) {
  return impl_->get_network_meter().probe_link(static_cast<ManagedLink&>(link));
}

float LinkPool::compute_late_echo_share() const { return impl_->compute_late_echo_share(); }

Duration LinkPool::get_network_delay() const { return impl_->get_network_meter().get_network_delay(); }

const Timing& LinkPool::get_timing() const { return impl_->get_timing(); }

void LinkPool::close_link(LinkId id) { impl_->remove_link(id); }

bool LinkPool::has_responsive_link() const { return impl_->has_responsive_link(); }

Link* LinkPool::find(LinkId id) { return impl_->find(id); }

Link* LinkPool::find_dialed(NodeId peer) { return impl_->find_dialed(peer); }

}  // namespace tracksplit
