#include "adapters/directory/directory_client.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/cache_updater.h"
#include "adapters/directory/config_copies.h"
#include "adapters/directory/config_sources.h"
#include "adapters/directory/control_link.h"
#include "adapters/directory/coordinator_session.h"
#include "adapters/directory/copy_store.h"
#include "adapters/directory/directory_view.h"
#include "adapters/directory/name_watches.h"
#include "adapters/directory/recent_activity.h"
#include "adapters/directory/view_digest.h"
#include "protocol/peer/export_messages.h"
#include "protocol/peer/frame_time_messages.h"

namespace tracksplit {
namespace {

constexpr Duration retry_delay = control_timing.heartbeat_interval;
/// A new publisher is told to retry within 2 s. Its start keeps its position in the coordinator's queue.
constexpr Duration start_timeout = 1800ms;
/// For a broadcast that is under way.
constexpr Duration open_timeout = control_timing.close_timeout;
/// How often a node that has no coordinator asks a merger for a view: without one, and with one.
constexpr Duration first_fetch_interval = retry_delay;
constexpr Duration refresh_interval = 10 * first_fetch_interval;

template <class Sender>
void send_snapshot(Sender& link, DirectoryUpdate snapshot) {
  for (ChannelEntry& channel : snapshot.channels) {
    if (channel.config)
      link.send(ChannelConfigNotice{channel.id, *std::exchange(channel.config, std::nullopt)});
  }
  link.send(snapshot);
}

bool may_dial(Role role, const NodeEntry& peer) {
  if (peer.state != NodeState::up || is_processor(role)) return false;
  return peer.role == Role::merger || (role == Role::merger && is_processor(peer.role)) ||
         (role == Role::edge && peer.role == Role::edge);
}

}  // namespace

class DirectoryClient::Impl {
 public:
  Impl(Runtime& runtime, DirectoryClientOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        cache_(runtime, view_, options_),
        copies_(std::exchange(options_.copies, {}), options_.store_copies),
        links_(runtime, hello_,
               {.on_frame = [this](Link& link, const Frame& frame) { handle_merger_frame(link, frame); },
                .on_up = [this](Link& link) { send_fetch_request(link); }},
               control_timing),
        fetch_timer_(runtime.create_timer([this] { fetch_view(); })),
        open_timer_(runtime.create_timer([this] { expire_opens(); })) {}

  void start(const NodeEntry& self, Handlers handlers) {
    self_ = self;
    self_.id = options_.self_id;
    self_.protocol_version = peer_protocol_version;
    self_.base_urls = options_.base_urls;
    handlers_ = std::move(handlers);
    load_timer_.emplace(runtime_, load_report_interval, [this] {
      record_pause();
      const Duration previous = std::exchange(paused_time_, runtime_.get_paused_time());
      const Duration interval = runtime_.now() - std::exchange(load_time_, runtime_.now());
      if (!is_registered_ || !handlers_.get_load) return;
      NodeLoad load = handlers_.get_load();
      load.paused_share = 1.0F * (paused_time_ - previous) / interval;
      if (options_.measure_stolen_share) load.stolen_share = options_.measure_stolen_share();
      send(ReportLoad{load});
    });
    activity_timer_.emplace(runtime_, activity_report_interval, [this] {
      if (!is_registered_ || !handlers_.measure_activity) return;
      ReportActivity report = handlers_.measure_activity();
      recent_activity_.add_report(report, runtime_.now());
      send(report);
    });
    next_merger_index_ = runtime_.generate_random();
    session_.emplace(
        runtime_, hello_, options_.coordinator_addresses,
        CoordinatorSession::Handlers{.on_start =
                                         [this] {
                                           is_digest_outdated_ = false;
                                           send_registration();
                                         },
                                     .on_end = [this] { handle_session_end(); },
                                     .on_frame = [this](const Frame& frame) { handle_frame(frame); }});
    if (watches_names(self_.role)) {
      view_.ignore_snapshot_channels();
      watches_.emplace(runtime_, view_, *session_, hello_, self_.role, handlers_.on_channel_change);
    }
    if (!is_processor(self_.role)) fetch_view();
  }

  NodeId get_self_id() const { return options_.self_id; }
  const NodeEntry& get_self() const { return self_; }
  bool is_registered() const { return is_registered_; }
  bool is_coordinator_responsive() const { return is_registered_ && session_->is_responsive(); }
  bool probe_coordinator() { return is_registered_ && session_->probe_coordinator(); }
  const DirectoryView& get_view() const { return view_; }

  bool is_channel_removed(ChannelId channel) const { return copies_.is_channel_removed(channel); }

  /// Null unless this is an ingest or an edge that has started.
  NameWatches* get_watches() { return watches_ ? &*watches_ : nullptr; }

  void open_channel(OpenChannel message, OpenHandler on_open) {
    message.serial = ++last_open_serial_;
    const Duration timeout = is_new_broadcast(message) ? start_timeout : open_timeout;
    NameWatch watch = watches_ ? watches_->watch_name(message.request.name, nullptr) : nullptr;
    const PendingOpen& open =
        opens_[last_open_serial_] = {std::move(message), timeout, std::move(on_open), std::move(watch)};
    if (is_registered_) send(open.message);
    open_deadlines_.emplace(runtime_.now() + timeout, last_open_serial_);
    open_timer_->start_at(open_deadlines_.begin()->first);
  }

  void report_channel(const ChannelReport& report) {
    ChannelReport& stored = reports_[report.channel];
    if (stored == report) return;
    stored = report;
    if (is_registered_) send(ReportChannel{report});
  }

  void withdraw_report(ChannelId channel) { reports_.erase(channel); }

  void request_takeover(const RequestTakeover& request) {
    if (is_registered_) send(request);
  }

  void set_export_handler(std::function<void(const Frame&)> on_frame) {
    on_export_frame_ = std::move(on_frame);
  }

  template <class Message>
  void send_if_registered(const Message& message) {
    if (is_registered_) send(message);
  }

  void announce_drain() {
    self_.state = NodeState::draining;
    send_registration();
  }

  void announce_drain_end() {
    self_.is_drained = true;
    send_registration();
  }

  template <class Sender>
  void send_view(Sender& link, const FetchView& request) const {
    const ViewVersion version = view_.get_version();
    if (version.cluster_id == request.min_version.cluster_id &&
        version.number >= request.min_version.number && view_.is_initialized()) {
      send_snapshot(link,
                    request.omits_channels ? view_.make_snapshot_without_channels() : view_.make_snapshot());
    }
  }

  void send_name_entries(Link& link, const FetchName& request) const {
    if (!view_.is_initialized() || request.cluster_id != view_.get_version().cluster_id) return;
    link.send(NameEntries{request.name, copy_name_entries(view_, request.name, request.needs_configs),
                          view_.get_next_channel_id(), is_coordinator_responsive()});
  }

 private:
  struct PendingOpen {
    OpenChannel message;
    Duration timeout{};
    OpenHandler on_open;
    NameWatch watch;
  };

  /// A request for a merger's view, and the configurations that have arrived.
  struct Fetch {
    Instant deadline;
    ConfigCopies configs;
  };

  template <class Message>
  void send(const Message& message) {
    if (session_) session_->send(message);
  }

  void close_fetch(NodeId merger) {
    links_.close_link(links_.find_dialed(merger)->get_id());
    fetches_.erase(merger);
  }

  void close_fetches() {
    while (!fetches_.empty()) close_fetch(fetches_.begin()->first);
  }

  ViewVersion get_known_version() const {
    return view_.is_initialized() ? view_.get_version() : cache_.get_version();
  }

  void handle_session_end() {
    pending_configs_.clear();
    pending_buckets_.reset();
    copies_.handle_session_end();
    if (watches_) watches_->handle_session_end();
    if (!std::exchange(is_registered_, false)) return;
    spdlog::info("lost the session with the active coordinator");
    // A failover ends before the nodes turn to the mergers.
    if (!is_processor(self_.role)) {
      fetch_timer_->start_at(runtime_.now() + refresh_interval -
                             Duration{runtime_.generate_random() % (refresh_interval / 4).count()});
    }
  }

  void send_registration() {
    RegisterNode registration{self_, get_known_version(), start_time_};
    if (!is_registered_ && self_.role == Role::merger) {
      registration.copies = copies_.make_inventory(handlers_.list_replica_ids ? handlers_.list_replica_ids()
                                                                              : std::vector<ChannelId>());
    }
    if (!is_registered_ && !is_processor(self_.role)) {
      registration.digest = {compute_node_digest(view_), compute_block_digest(view_)};
      if (self_.role == Role::merger && has_configs_) registration.held_entries = view_.list_stamps();
    }
    send(registration);
  }

  /// Asks the next merger. Earlier requests continue until their deadlines.
  void fetch_view() {
    for (auto item = fetches_.begin(); item != fetches_.end();) {
      const auto& [merger, fetch] = *item++;
      if (runtime_.now() >= fetch.deadline) close_fetch(merger);
    }
    const NodeEntry* source = config_sources_.take_next_source(view_);
    fetch_timer_->start_at(runtime_.now() + (view_.is_initialized() && source == nullptr
                                                 ? refresh_interval
                                                 : first_fetch_interval));
    if (source != nullptr) return dial_merger(source->id, source->peer_address);
    const auto& mergers = cache_.get_mergers();
    if (is_registered_ || mergers.empty()) return;
    const auto get_next_merger = [&] { return &mergers[next_merger_index_++ % mergers.size()]; };
    const DirectoryCache::Merger* merger = get_next_merger();
    if (merger->id == self_.id) merger = get_next_merger();
    if (merger->id != self_.id) dial_merger(merger->id, merger->peer_address);
  }

  void dial_merger(NodeId merger, const std::string& address) {
    if (!fetches_.contains(merger) && !fetch_policy_.try_hedge(runtime_.now())) return;
    fetches_[merger].deadline = fetch_policy_.get_attempt_deadline(runtime_.now());
    // A merger that has no suitable view does not answer, but it may have one by now.
    if (Link& link = links_.dial_peer(merger, address); link.is_up()) send_fetch_request(link);
  }

  void send_fetch_request(Link& link) {
    ViewVersion min_version = get_known_version();
    // An older view can still hold the newest copy of a configuration.
    if (view_.is_initialized())
      min_version.number = config_sources_.is_needed(link.get_peer()) ? 0 : min_version.number + 1;
    fetches_.at(link.get_peer()).deadline = fetch_policy_.get_attempt_deadline(runtime_.now());
    link.send(FetchView{min_version, watches_.has_value()});
  }

  void handle_frame(const Frame& frame) {
    if (on_export_frame_ && (frame.type == AssignExports::type || frame.type == FindRecordingReply::type))
      return on_export_frame_(frame);
    dispatch_frame<RedirectNode, ChannelConfigNotice, DirectoryUpdate, OpenChannelReply, CopyUpdate,
                   FetchCopies, DrainNode, MovePublisher, CheckStage, ViewBuckets, NameEntries,
                   WatchConfirmed>(
        frame, [this](auto&& message) { handle_message(std::forward<decltype(message)>(message)); });
  }

  void handle_merger_frame(Link& link, const Frame& frame) {
    const NodeId merger = link.get_peer();
    Fetch& fetch = fetches_.at(merger);
    if (frame.type == ChannelConfigNotice::type) {
      auto notice = decode<ChannelConfigNotice>(frame.body);
      fetch.configs.add_copy(notice.channel, std::move(notice.config));
      fetch.deadline = fetch_policy_.get_attempt_deadline(runtime_.now());
      fetch_timer_->start_at(runtime_.now() + refresh_interval);
    } else if (frame.type == DirectoryUpdate::type) {
      auto update = decode<DirectoryUpdate>(frame.body);
      ConfigCopies configs = std::move(fetch.configs);
      close_fetch(merger);
      handle_fetched_view(merger, std::move(update), std::move(configs));
    }
  }

  void handle_fetched_view(NodeId merger, DirectoryUpdate update, ConfigCopies configs) {
    // While registered, the view must stay at the version to which the coordinator's next delta applies.
    if (is_registered_ || !update.is_snapshot || update.version.cluster_id != get_known_version().cluster_id)
      return;
    // The coordinator may keep this node waiting because its store is behind, and so is then the merger's
    // view.
    if (session_->is_registering() &&
        (view_.is_initialized() ||
         update.version.intent_commit.number < get_known_version().intent_commit.number))
      return;
    configs.take_copies(update);
    if (update.version.number < get_known_version().number) {
      if (!view_.is_initialized()) return;
      update = view_.make_snapshot();
    }
    for (ChannelEntry& channel : update.channels) {
      const ChannelEntry* known = view_.find_channel(channel.id);
      if (known != nullptr && known->name == channel.name) channel.config = known->config;
      // This view may be stale, and a channel that it lists as starting may be live by now. A merger would
      // then create a second, empty log for it. Withholding the configuration prevents that.
      if (channel.state != ChannelState::starting) configs.update_entry(channel);
    }
    if (update.version != view_.get_version()) config_sources_ = {};
    has_configs_ = false;
    is_digest_outdated_ = true;
    apply_update(std::move(update));
    if (watches_) {
      watches_->refresh_names();
    } else if (config_sources_.record_answer(merger, view_, self_)) {
      fetch_timer_->start_at(runtime_.now());
    }
  }

  void handle_message(const RedirectNode& end) {
    if (end.rejection != last_rejection_ && !end.rejection.empty()) {
      spdlog::error("the coordinator rejects this node: {}", end.rejection);
      last_rejection_ = end.rejection;
    }
    session_->restart();
    if (end.is_lost && options_.on_lost) options_.on_lost();
  }

  void handle_message(ChannelConfigNotice notice) {
    pending_configs_[notice.channel] = std::move(notice.config);
  }

  void handle_message(ViewBuckets buckets) { pending_buckets_ = std::move(buckets); }

  void handle_message(NameEntries answer) {
    if (watches_) watches_->handle_message(std::move(answer));
  }

  void handle_message(const WatchConfirmed& message) {
    if (watches_) watches_->handle_message(message);
  }

  void record_pause() {
    if (runtime_.now() - load_time_ >= coordinator_takeover_timeout)
      stale_frame_end_time_ = runtime_.now() + load_report_interval;
  }

  void handle_message(DrainNode) {
    // The request may have waited in the socket until the coordinator told the operator that it had failed.
    record_pause();
    if (runtime_.now() < stale_frame_end_time_) return session_->restart();
    if (options_.on_drain_request) options_.on_drain_request();
  }

  void handle_message(const MovePublisher& move) const {
    if (handlers_.on_publisher_move) handlers_.on_publisher_move(move.channel, move.address);
  }

  void handle_message(const CheckStage& request) {
    if (!options_.check_stage) return send(CheckStageReply{request.serial});
    options_.check_stage(request, [this](const CheckStageReply& reply) { send(reply); });
  }

  void handle_message(FetchCopies) {
    std::vector<NodeId> mergers;
    for (const DirectoryCache::Merger& merger : cache_.get_mergers()) mergers.push_back(merger.id);
    copies_.send_report(std::move(mergers), [this](const CopyReport& report) { send(report); });
  }

  void handle_message(CopyUpdate update) {
    for (const ChannelId channel : copies_.handle_update(std::move(update))) {
      // Otherwise the next DirectoryUpdate announces the removal.
      if (view_.find_channel(channel) == nullptr && handlers_.on_channel_change)
        handlers_.on_channel_change(channel);
    }
  }

  void handle_message(DirectoryUpdate update) {
    if (!is_registered_ && is_digest_outdated_) return session_->restart();
    if (pending_buckets_) add_bucket_changes(view_, *std::exchange(pending_buckets_, std::nullopt), update);
    for (ChannelEntry& channel : update.channels) {
      if (auto config = pending_configs_.extract(channel.id)) channel.config = std::move(config.mapped());
    }
    if (watches_) watches_->filter_update(update);
    if (!is_registered_) complete_registration();
    has_configs_ = true;
    apply_update(std::move(update));
  }

  void handle_message(OpenChannelReply reply) {
    if (auto open = opens_.extract(reply.serial)) open.mapped().on_open(std::move(reply.result));
  }

  void complete_registration() {
    is_registered_ = true;
    last_rejection_.clear();
    session_->mark_accepted();
    close_fetches();
    config_sources_ = {};
    if (watches_) watches_->handle_session_start();
    for (const auto& [channel, report] : reports_) send(ReportChannel{report});
    for (const auto& [serial, open] : opens_) send(open.message);
    for (const RepeatActivity& message : recent_activity_.repeat_reports(runtime_.now())) send(message);
  }

  void apply_update(DirectoryUpdate update) {
    const bool has_block_change = update.is_snapshot || !view_.is_initialized() || !update.blocks.empty() ||
                                  !update.removed_blocks.empty();
    const ViewChanges changes = view_.apply_update(std::move(update));
    // The cluster id is durable before any handler stores data of that cluster.
    cache_.handle_update(!changes.nodes.empty());
    if (has_block_change && handlers_.on_block_change) handlers_.on_block_change();
    for (const NodeId node : changes.nodes) {
      if (const NodeEntry* entry = view_.find_node(node); entry != nullptr && may_dial(self_.role, *entry))
        runtime_.prefetch_address(entry->peer_address);
      if (handlers_.on_node_change) handlers_.on_node_change(node);
    }
    for (const ChannelId channel : changes.channels) {
      if (handlers_.on_channel_change) handlers_.on_channel_change(channel);
    }
    const NodeEntry* self = view_.find_node(self_.id);
    const bool is_lost = self != nullptr ? self->state == NodeState::lost
                                         : view_.get_blocks().contains(make_lost_merger_block(self_.id));
    if (is_lost && options_.on_lost) options_.on_lost();
  }

  void expire_opens() {
    while (!open_deadlines_.empty() && open_deadlines_.begin()->first <= runtime_.now()) {
      const auto open = opens_.extract(open_deadlines_.extract(open_deadlines_.begin()).mapped());
      if (open.empty()) continue;
      open.mapped().on_open(
          Error{.code = ErrorCode::unavailable,
                .message = fmt::format("no coordinator admitted the channel within timeout_ms={}",
                                       open.mapped().timeout / 1ms),
                .retry_after = retry_delay});
    }
    if (!open_deadlines_.empty()) open_timer_->start_at(open_deadlines_.begin()->first);
  }

  Runtime& runtime_;
  DirectoryClientOptions options_;
  DirectoryView view_;
  CacheUpdater cache_;
  CopyStore copies_;
  NodeEntry self_;
  Handlers handlers_;
  std::function<void(const Frame&)> on_export_frame_;

  const Hello hello_{NodeId{generate_nonzero_random(runtime_)}, Role::coordinator};
  std::optional<CoordinatorSession> session_;
  std::optional<NameWatches> watches_;
  /// To the mergers of `fetches_`.
  LinkPool links_;
  std::map<NodeId, Fetch> fetches_;
  RetryPolicy fetch_policy_{{.refill_interval = first_fetch_interval}};
  ConfigSources config_sources_;
  /// The session has delivered the directory.
  bool is_registered_ = false;
  bool has_configs_ = false;
  /// A fetched view has changed what the registration describes.
  bool is_digest_outdated_ = false;
  Duration start_time_ = runtime_.now().time_since_epoch();
  std::string last_rejection_;
  uint64_t next_merger_index_ = 0;

  std::map<ChannelId, ChannelConfig> pending_configs_;
  std::optional<ViewBuckets> pending_buckets_;
  std::map<ChannelId, ChannelReport> reports_;
  RecentActivity recent_activity_;
  /// By serial.
  std::map<uint64_t, PendingOpen> opens_;
  /// Also holds the serials of those that have been answered.
  std::multimap<Instant, uint64_t> open_deadlines_;
  uint64_t last_open_serial_ = 0;

  std::unique_ptr<Timer> fetch_timer_;
  std::unique_ptr<Timer> open_timer_;
  /// At the previous load report.
  Duration paused_time_{};
  Instant load_time_ = runtime_.now();
  /// Until then, a frame may be from before a long pause of this process.
  Instant stale_frame_end_time_ = Instant::min();
  std::optional<PeriodicTimer> load_timer_;
  std::optional<PeriodicTimer> activity_timer_;
};

DirectoryClient::DirectoryClient(Runtime& runtime, DirectoryClientOptions options)
    : impl_(std::make_unique<Impl>(runtime, std::move(options))) {}

DirectoryClient::~DirectoryClient() = default;

void DirectoryClient::start(const NodeEntry& self, Handlers handlers) {
  impl_->start(self, std::move(handlers));
}

const NodeEntry& DirectoryClient::get_self() const { return impl_->get_self(); }

void DirectoryClient::set_export_handler(std::function<void(const Frame&)> on_frame) {
  impl_->set_export_handler(std::move(on_frame));
}

void DirectoryClient::send_export_message(const ReportExports& message) {
  impl_->send_if_registered(message);
}

void DirectoryClient::send_export_message(const FindRecording& message) {
  impl_->send_if_registered(message);
}

void DirectoryClient::send_frame_times(const ReportFrameTimes& message) {
  impl_->send_if_registered(message);
}

NodeId DirectoryClient::get_self_id() const { return impl_->get_self_id(); }

const std::map<NodeId, NodeEntry>& DirectoryClient::get_nodes() const {
  return impl_->get_view().get_nodes();
}

const std::map<ChannelId, ChannelEntry>& DirectoryClient::get_channels() const {
  return impl_->get_view().get_channels();
}

const ChannelEntry* DirectoryClient::find_channel_by_name(const std::string& name) const {
  return impl_->get_view().find_channel_by_name(name);
}

NameWatch DirectoryClient::watch_name(const std::string& name,
                                      const std::function<void()>& on_lookup_end) const {
  NameWatches* watches = impl_->get_watches();
  return watches != nullptr ? watches->watch_name(name, on_lookup_end) : nullptr;
}

bool DirectoryClient::is_name_known(const std::string& name) const {
  const NameWatches* watches = impl_->get_watches();
  return watches != nullptr && watches->is_name_known(name);
}

bool DirectoryClient::is_incarnation_removed(const std::string& name, ChannelId channel) const {
  const NameWatches* watches = impl_->get_watches();
  return watches != nullptr ? watches->is_incarnation_removed(name, channel) : is_channel_removed(channel);
}

bool DirectoryClient::is_channel_removed(ChannelId channel) const {
  return impl_->is_channel_removed(channel);
}

const std::set<AccessBlock>& DirectoryClient::get_blocks() const { return impl_->get_view().get_blocks(); }

uint64_t DirectoryClient::get_cluster_id() const { return impl_->get_view().get_version().cluster_id; }

uint16_t DirectoryClient::get_cluster_version() const { return impl_->get_view().get_cluster_version(); }

bool DirectoryClient::is_coordinator_reachable() const { return impl_->is_registered(); }

bool DirectoryClient::is_coordinator_responsive() const { return impl_->is_coordinator_responsive(); }

bool DirectoryClient::probe_coordinator() const { return impl_->probe_coordinator(); }

void DirectoryClient::open_channel(const ChannelRequest& request, ChannelId awaited_incarnation,
                                   OpenHandler on_open) {
  impl_->open_channel({.request = request, .awaited_incarnation = awaited_incarnation}, std::move(on_open));
}

void DirectoryClient::raise_reservation(ChannelId channel, const ChannelRequest& request,
                                        OpenHandler on_raise) {
  impl_->open_channel({.request = request, .raised_incarnation = channel}, std::move(on_raise));
}

void DirectoryClient::report_channel(const ChannelReport& report) { impl_->report_channel(report); }

void DirectoryClient::withdraw_report(ChannelId channel) { impl_->withdraw_report(channel); }

void DirectoryClient::request_takeover(const RequestTakeover& request) { impl_->request_takeover(request); }

void DirectoryClient::announce_drain() { impl_->announce_drain(); }

void DirectoryClient::announce_drain_end() { impl_->announce_drain_end(); }

bool DirectoryClient::serve_cached_view(Link& link, const Frame& frame) {
  return dispatch_frame<FetchView>(frame,
                                   [&](const FetchView& request) { impl_->send_view(link, request); }) ||
         dispatch_frame<FetchName>(
             frame, [&](const FetchName& request) { impl_->send_name_entries(link, request); });
}

}  // namespace tracksplit
