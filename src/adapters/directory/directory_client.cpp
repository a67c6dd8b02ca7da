#include "adapters/directory/directory_client.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/cache_updater.h"
#include "adapters/directory/control_link.h"
#include "adapters/directory/coordinator_session.h"
#include "adapters/directory/copy_store.h"
#include "adapters/directory/directory_view.h"
#include "adapters/directory/holders.h"
#include "adapters/directory/name_watches.h"
#include "adapters/directory/recent_activity.h"
#include "adapters/directory/view_digest.h"
#include "adapters/directory/view_fetcher.h"
#include "adapters/directory/view_server.h"
#include "protocol/peer/export_messages.h"
#include "protocol/peer/frame_time_messages.h"

namespace tracksplit {
namespace {

constexpr Duration retry_delay = control_timing.heartbeat_interval;
/// A new publisher is told to retry within 2 s. Its start keeps its position in the coordinator's queue.
constexpr Duration start_timeout = 1800ms;
/// For a broadcast that is under way.
constexpr Duration open_timeout = control_timing.close_timeout;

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
        fetcher_(runtime, view_, cache_, hello_, options_.self_id,
                 {.make_request = [this] { return make_fetch_request(); },
                  .on_answer = std::bind_front(&Impl::handle_fetched_view, this),
                  .on_refresh =
                      [this] {
                        if (watches_) watches_->refresh_names();
                      },
                  .list_sources = [this] { return list_sources(); }}),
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
    session_.emplace(
        runtime_, hello_, options_.coordinator_addresses,
        CoordinatorSession::Handlers{.on_start =
                                         [this] {
                                           is_digest_outdated_ = false;
                                           send_registration();
                                         },
                                     .on_end = [this] { handle_session_end(); },
                                     .on_frame = [this](const Frame& frame) { handle_frame(frame); }});
    if (watches_names(self_.role))
      watches_.emplace(runtime_, view_, *session_, hello_, self_.role, handlers_.on_channel_change);
    if (!is_processor(self_.role)) fetcher_.start_fetching();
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

  bool serve_cached_view(Link& link, const Frame& frame) {
    return dispatch_frame<FetchDirectory, FetchName>(frame, [&](const auto& request) {
      server_.answer_request(link, request, is_coordinator_responsive());
    });
  }

 private:
  struct PendingOpen {
    OpenChannel message;
    Duration timeout{};
    OpenHandler on_open;
    NameWatch watch;
  };

  template <class Message>
  void send(const Message& message) {
    if (session_) session_->send(message);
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
    if (!is_processor(self_.role)) fetcher_.schedule_fetching();
  }

  CopyInventory make_inventory() const {
    return copies_.make_inventory(handlers_.list_replica_ids ? handlers_.list_replica_ids()
                                                             : std::vector<ChannelId>());
  }

  void send_registration() {
    RegisterNode registration{self_, get_known_version(), start_time_};
    if (!is_registered_ && self_.role == Role::merger) {
      registration.copies = make_inventory();
      registration.held_entries = view_.list_stamps();
    }
    if (!is_registered_ && !is_processor(self_.role))
      registration.digest = {compute_node_digest(view_), compute_block_digest(view_)};
    send(registration);
  }

  FetchDirectory make_fetch_request() const {
    FetchDirectory request{get_known_version()};
    if (view_.is_initialized()) ++request.min_version.number;
    if (self_.role != Role::merger) return request;
    request.merger = self_.id;
    request.held_entries = view_.list_stamps();
    // After a restart, a peer must not return a placement that is older than the one which this merger had.
    for (const auto& [id, revision] : make_inventory().channels) {
      if (view_.find_channel(id) == nullptr) request.held_entries.push_back({id, revision.value_or(0)});
    }
    return request;
  }

  std::set<NodeId> list_sources() {
    std::set<NodeId> sources;
    if (self_.role != Role::merger) return sources;
    const auto add_group = [&](const std::vector<NodeId>& mergers) {
      if (std::ranges::count(mergers, self_.id) != 0) sources.insert(mergers.begin(), mergers.end());
    };
    for (const auto& [id, entry] : view_.get_channels())
      add_group(list_remaining_holders(entry, view_.get_nodes()));
    for (size_t bucket = 0; bucket < route_bucket_count; ++bucket)
      add_group(server_.get_routes().get_holders(bucket));
    return sources;
  }

  void handle_frame(const Frame& frame) {
    if (on_export_frame_ && (frame.type == AssignExports::type || frame.type == FindRecordingReply::type))
      return on_export_frame_(frame);
    dispatch_frame<RedirectNode, ChannelConfigNotice, DirectoryUpdate, OpenChannelReply, CopyUpdate,
                   FetchCopies, DrainNode, MovePublisher, CheckStage, ViewBuckets, NameEntries,
                   WatchConfirmed>(
        frame, [this](auto&& message) { handle_message(std::forward<decltype(message)>(message)); });
  }

  bool handle_fetched_view(std::optional<DirectoryUpdate> snapshot, std::vector<ChannelEntry> entries) {
    const ViewVersion known = get_known_version();
    if (snapshot &&
        (snapshot->version.cluster_id != known.cluster_id || snapshot->version.number < known.number))
      snapshot.reset();
    if (!snapshot && !view_.is_initialized()) return false;
    DirectoryUpdate update = snapshot ? *std::move(snapshot) : view_.make_empty_update();
    // The coordinator may keep this node waiting because its store is behind, and so is then the merger's
    // view.
    if (session_->is_registering() &&
        (view_.is_initialized() || update.version.intent_commit.number < known.intent_commit.number))
      return false;
    for (ChannelEntry& entry : entries) {
      const ChannelEntry* held = view_.find_channel(entry.id);
      if (held != nullptr && held->revision > entry.revision) continue;
      // The entry may be stale, and the channel live by now. This merger would then create a second, empty
      // log for it. Withholding the configuration prevents that.
      if (entry.state == ChannelState::starting && (held == nullptr || !held->config)) entry.config.reset();
      update.channels.push_back(std::move(entry));
    }
    is_digest_outdated_ = true;
    apply_update(std::move(update));
    return true;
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
    apply_update(std::move(update));
  }

  void handle_message(OpenChannelReply reply) {
    if (auto open = opens_.extract(reply.serial)) open.mapped().on_open(std::move(reply.result));
  }

  void complete_registration() {
    is_registered_ = true;
    last_rejection_.clear();
    session_->mark_accepted();
    fetcher_.stop_fetching();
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
    cache_.handle_update(changes.nodes);
    server_.handle_update(!changes.nodes.empty(), is_registered_);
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
  ViewFetcher fetcher_;
  ViewServer server_{view_, options_.self_id};
  /// The session has delivered the directory.
  bool is_registered_ = false;
  /// A fetched view has changed what the registration describes.
  bool is_digest_outdated_ = false;
  Duration start_time_ = runtime_.now().time_since_epoch();
  std::string last_rejection_;

  std::map<ChannelId, ChannelConfig> pending_configs_;
  std::optional<ViewBuckets> pending_buckets_;
  std::map<ChannelId, ChannelReport> reports_;
  RecentActivity recent_activity_;
  /// By serial.
  std::map<uint64_t, PendingOpen> opens_;
  /// Also holds the serials of those that have been answered.
  std::multimap<Instant, uint64_t> open_deadlines_;
  uint64_t last_open_serial_ = 0;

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
  return impl_->serve_cached_view(link, frame);
}

}  // namespace tracksplit
