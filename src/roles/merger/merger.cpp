#include "roles/merger/merger.h"

#include <spdlog/spdlog.h>

#include <set>

#include "adapters/status/status_document.h"
#include "channel/replication/quorum.h"
#include "protocol/peer/reachability_messages.h"
#include "roles/merger/channel_status.h"
#include "roles/merger/drain_policy.h"
#include "roles/merger/holder_readers.h"
#include "roles/merger/lag_announcer.h"
#include "roles/merger/message_batch.h"
#include "roles/merger/reachability.h"

namespace tracksplit {
namespace {

constexpr Duration tick_interval = default_timing.get_min_jitter();
/// The other mergers of a channel may be the only ones with its entry, and get this long to return.
constexpr Duration unlisted_replica_timeout = 10min;

}  // namespace

/// Routes messages and directory changes to the channels.
class Merger::Impl {
 public:
  Impl(Runtime& runtime, Directory& directory, LogStore& store, const MergerOptions& options)
      : runtime_(runtime),
        directory_(directory),
        store_(store),
        name_(options.node.name),
        get_store_metrics_(options.get_store_metrics),
        links_(
            runtime, {directory.get_self_id(), Role::merger},
            {.on_frame = [this](Link& link, const Frame& frame) { handle_frame(link, frame); },
             .on_up = [this](Link& link) { handle_link_up(link); },
             .on_down = [this](Link& link, LinkLoss loss) { handle_link_down(link, loss); },
             .on_status = [this](const StatusRequest& request) { return format_status(get_status(request)); },
             .on_suspicion_change = [this](Link& link) { handle_suspicion_change(link); },
             .is_fenced = [&directory](NodeId node) { return directory.is_node_lost(node); }},
            options.links),
        peers_(runtime, links_, directory),
        video_pool_(runtime, links_, directory, Role::video_processor),
        audio_pool_(runtime, links_, directory, Role::audio_processor),
        boot_id_(runtime.generate_random()),
        replica_context_{runtime,
                         store,
                         peers_,
                         {.self = directory.get_self_id(),
                          .boot_id = boot_id_,
                          .timing = {options.links},
                          .get_peer_state = [this](NodeId node) { return peers_.get_state(node); },
                          .is_avoided = [&directory](NodeId node) { return directory.is_node_avoided(node); },
                          .count_shared_domains = [this](NodeId node) { return count_shared_domains(node); },
                          .generate_random = std::mt19937_64(boot_id_)}},
        lease_context_{runtime, {&video_pool_, &audio_pool_}, {options.links}, options.duplicates},
        channels_(replica_context_, lease_context_, directory,
                  {.before_flush = [this] { batch_.handle_messages(); },
                   .on_leadership = [this](ChannelId id) { announce_leadership(id); }}),
        batch_(channels_, peers_, lease_context_.counters),
        tick_timer_(runtime, tick_interval, [this] { handle_tick(); }) {
    const std::string address = links_.listen(options.node.listen_address);
    directory.start({.id = directory.get_self_id(),
                     .role = Role::merger,
                     .name = name_,
                     .zone = options.node.zone,
                     .peer_address = options.node.get_advertised_address(address),
                     .max_item_count = options.max_replica_count,
                     .max_kbps = options.max_kbps,
                     .max_disk_bytes = options.max_disk_bytes,
                     .machine = options.machine,
                     .boot_id = boot_id_},
                    {.on_node_change = [this](NodeId node) { handle_node_change(node); },
                     .on_channel_change = [this](ChannelId channel) { follow_directory(channel); },
                     .get_load = [this] { return measure_load(); },
                     .measure_activity = [this] { return measure_activity(); },
                     .list_replica_ids = [this] { return list_replica_ids(); }});
  }

  void start_drain(std::function<void()> on_drained) {
    replica_context_.environment.is_draining = true;
    drain_policy_.emplace(runtime_.now());
    on_drained_ = std::move(on_drained);
    directory_.announce_drain();
  }

  StatusDocument get_status(const StatusRequest& request) const {
    const LeaseTotals& counters = lease_context_.counters;
    const OutputHistograms& histograms = lease_context_.histograms;
    const MoveCounters& video_moves = video_pool_.get_move_counters();
    const MoveCounters& audio_moves = audio_pool_.get_move_counters();
    nlohmann::json channels = nlohmann::json::array();
    size_t recovering_count = 0;
    size_t fallback_track_count = 0;
    Duration max_lag{};
    for (const auto& [id, slot] : channels_.get_slots()) {
      const HostedChannel& channel = slot.channel;
      if (channel.needs_repair()) ++recovering_count;
      if (const ChannelLeader* leader = channel.get_leader(); leader != nullptr && !leader->is_finished()) {
        max_lag = std::max(max_lag, compute_watermark_lag(*leader));
        fallback_track_count += count_fallback_tracks(*leader);
      }
      if (request.channel == "*" ||
          request.channel == channel.get_replica().get_log().get_config().request.name) {
        channels.push_back(describe_channel(channel, directory_, runtime_));
      }
    }
    StatusDocument status{
        .name = name_,
        .role = Role::merger,
        .node_id = directory_.get_self_id(),
        .is_ready = directory_.find_node(directory_.get_self_id()) != nullptr &&
                    !replica_context_.environment.is_draining,
        .item_count = count_led_channels(),
        .counters = {{"fenced_result_count", counters.fenced_result_count},
                     {"fallback_count", counters.fallback_count},
                     {"failover_count", counters.failover_count},
                     {"stall_count", counters.stall_count},
                     {"hedge_count", counters.hedge_count},
                     {"cancelled_hedge_count", counters.cancelled_hedge_count},
                     {"duplicate_failover_count", counters.duplicate_failover_count},
                     {"planned_move_count", counters.planned_move_count},
                     {"avoidance_move_count", video_moves.avoidance_count + audio_moves.avoidance_count},
                     {"locality_move_count", video_moves.locality_count + audio_moves.locality_count},
                     {"balance_move_count", video_moves.balance_count + audio_moves.balance_count},
                     {"pre_vote_count", replica_context_.environment.pre_vote_count},
                     {"substitution_count", replica_context_.environment.substitution_count},
                     {"leadership_count", leadership_count_}},
        .gauges = {{"replica_count", channels_.get_slots().size()},
                   {"recovering_replica_count", recovering_count},
                   {"archived_replica_count", replica_context_.archive.get_replica_count()},
                   {"fallback_track_count", fallback_track_count},
                   {"max_watermark_lag_us", max_lag.count()},
                   {"is_store_congested", store_.is_congested() ? 1 : 0},
                   {"is_store_low_on_space", store_.is_low_on_space() ? 1 : 0},
                   {"loop_utilization", runtime_.get_utilization()}},
        .histograms = {{"delay", histograms.delay.collect_metric()},
                       {"added_delay", histograms.added_delay.collect_metric()},
                       {"output_gap", histograms.gap.collect_metric()}},
        .details = {{"channels", std::move(channels)}}};
    add_late_frames(status, lease_context_.late_frames, directory_);
    if (get_store_metrics_) {
      const StoreMetrics metrics = get_store_metrics_();
      status.counters.update(metrics.counters);
      status.gauges.update(metrics.gauges);
    }
    return status;
  }

 private:
  void handle_tick() {
    batch_.handle_messages();
    lag_announcer_.handle_tick(store_.lacks_bandwidth());
    video_pool_.handle_tick(!channels_.get_slots().empty());
    audio_pool_.handle_tick(!channels_.get_slots().empty());
    peers_.check_links();
    replica_context_.environment.is_in_zone_outage = peers_.is_in_zone_outage();
    holder_readers_.send_bundles();
    const Reachability::Verdict verdict = reachability_.check_links();
    replica_context_.environment.cut_off_mask = verdict.cut_off_mask;
    replica_context_.environment.suspected_cut_off_mask = verdict.suspected_cut_off_mask;
    // A hedge should start at once, not at its channel's next regular tick.
    channels_.tick_channels(video_pool_.has_suspected_processor() || audio_pool_.has_suspected_processor());
    if (on_drained_ && drain_policy_->may_leave(describe_drain(channels_, directory_), runtime_.now())) {
      std::exchange(on_drained_, nullptr)();
    }
  }

  int count_shared_domains(NodeId node) const {
    const NodeEntry* self = directory_.find_node(directory_.get_self_id());
    const NodeEntry* peer = directory_.find_node(node);
    if (self == nullptr || peer == nullptr) return 0;
    return (peer->zone == self->zone ? 1 : 0) +
           (!self->machine.empty() && peer->machine == self->machine ? 1 : 0);
  }

  std::vector<ChannelId> list_replica_ids() const {
    std::vector<ChannelId> ids;
    ids.reserve(channels_.get_slots().size());
    for (const auto& [id, slot] : channels_.get_slots()) ids.push_back(id);
    return ids;
  }

  /// A directory that lacks a channel may be outdated, so its log lasts for its retention and more.
  void expire_unlisted_replicas() {
    std::map<ChannelId, Instant> previous_times = std::exchange(unlisted_times_, {});
    if (!directory_.is_coordinator_reachable()) return;
    const Instant now = runtime_.get_observed_time();
    for (const ChannelId id : list_replica_ids()) {
      if (directory_.find_channel(id) != nullptr) continue;
      const Instant time = unlisted_times_[id] = previous_times.try_emplace(id, now).first->second;
      const Duration retention =
          channels_.find_slot(id)->channel.get_replica().get_log().get_config().retention;
      if (now - time < retention + unlisted_replica_timeout) continue;
      spdlog::warn("deleting the log of incarnation={}, which no coordinator knows", to_integer(id));
      batch_.handle_messages();
      channels_.remove_channel(id);
    }
  }

  /// Coordinators whose disks were rolled back can reuse an id while all mergers that know it are down.
  void discard_foreign_replica(ChannelId id) {
    const ChannelEntry* entry = directory_.find_channel(id);
    const auto slot = channels_.get_slots().find(id);
    if (entry == nullptr || slot == channels_.get_slots().end() ||
        slot->second.channel.get_replica().get_log().get_config().request.name == entry->name)
      return;
    spdlog::warn("discarding the log of incarnation={}, which now belongs to channel={:?}", to_integer(id),
                 entry->name);
    channels_.remove_channel(id);
  }

  /// Creates, updates or deletes the replica of `id` to match the directory.
  void follow_directory(ChannelId id) {
    batch_.handle_messages();
    discard_foreign_replica(id);
    const NodeId self = directory_.get_self_id();
    const ChannelEntry* entry = directory_.find_channel(id);
    HostedChannel* channel = channels_.find_channel_for_update(id);
    if (entry == nullptr) {
      if (channel != nullptr && directory_.is_channel_removed(id)) channels_.remove_channel(id);
      return;
    }
    if (channel != nullptr && channel->needs_archive(*entry)) {
      channels_.archive_channel(id);
      channel = nullptr;
    }
    const bool is_listed = contains_node(entry->replicas, self) || contains_node(entry->retiring, self);
    if (channel == nullptr) {
      if (!is_listed || !entry->config) return;
      ReplicaState state{.created_placement_version = entry->placement_version};
      // A replica that joins later, or that a rolled-back disk has forgotten, learns the members from its
      // peers.
      if (entry->state == ChannelState::starting && entry->generations.empty()) {
        state.base.membership = {.voters = entry->replicas, .placement_version = entry->placement_version};
      }
      channel = &channels_.add_channel(StoredLog::create(store_, id, *entry->config, state));
      channel->update_entry(*entry);
      channel->handle_tick();
    } else if (is_listed) {
      channel->update_entry(*entry);
    } else if (channel->is_removed_by(*entry)) {
      channels_.remove_channel(id);
    }
  }

  void handle_node_change(NodeId node) {
    video_pool_.handle_directory_change();
    audio_pool_.handle_directory_change();
    peers_.update_address(node);
  }

  ProcessorPool* find_pool(const Link& link) {
    if (link.get_peer_role() == Role::video_processor) return &video_pool_;
    return link.get_peer_role() == Role::audio_processor ? &audio_pool_ : nullptr;
  }

  void handle_link_up(Link& link) {
    reachability_.handle_link_up(link);
    if (ProcessorPool* pool = find_pool(link)) pool->handle_link_up(link.get_peer());
    if (find_pool(link) == nullptr && link.get_peer_role() != Role::coordinator)
      lag_announcer_.add_link(link);
    if (link.get_peer_role() != Role::merger) return;
    if (!link.is_dialed()) return peers_.add_accepted_link(link);
    for (auto& [id, slot] : channels_.get_slots()) slot.channel.handle_peer_up(link.get_peer());
  }

  void handle_suspicion_change(const Link& link) {
    if (link.get_peer_role() != Role::merger) return;
    batch_.handle_messages();
    for (auto& [id, slot] : channels_.get_slots()) {
      if (slot.channel.handle_suspicion_change(link.get_peer())) channels_.schedule_flush(slot);
    }
  }

  void handle_link_down(Link& link, LinkLoss loss) {
    reachability_.handle_link_down(link, loss);
    batch_.handle_messages();
    if (link.get_peer_role() == Role::merger && !link.is_dialed()) peers_.remove_accepted_link(link);
    ProcessorPool* pool = find_pool(link);
    if (pool != nullptr) pool->handle_link_down(link.get_peer(), loss);
    if (loss == LinkLoss::closed) {
      holder_readers_.close(link, std::nullopt);
      std::erase_if(leader_watches_, [&](const auto& watch) { return watch.second == link.get_id(); });
    }
    for (auto& [id, slot] : channels_.get_slots()) {
      channels_.schedule_flush(slot);
      ChannelLeader* leader = slot.channel.get_leader();
      if (link.get_peer_role() == Role::merger) {
        slot.channel.handle_peer_down(link.get_peer());
      } else if (leader != nullptr && pool != nullptr) {
        if (loss == LinkLoss::closed) leader->get_leases().handle_disconnect(link.get_peer());
      } else if (leader != nullptr && loss == LinkLoss::closed) {
        leader->get_input().close_all(link);
        leader->get_outputs().close_all(link);
      }
    }
  }

  void handle_frame(Link& link, const Frame& frame) {
    if (batch_.add_frame(link, frame)) return;
    batch_.handle_messages();
    bool is_known =
        dispatch_frame<MergerLag>(
            frame, [&](const MergerLag& lag) { links_.set_peer_lagging(link, lag.is_overrunning); }) ||
        dispatch_frame<ReportUnreachable>(frame, [&](const auto& report) { handle_report(link, report); });
    if (is_known) return;
    if (link.get_peer_role() == Role::merger) {
      is_known =
          dispatch_frame<VoteRequest, VoteReply, TakeLeadership, RecoveryQuery, RecoveryAnswer, RecoveryFetch,
                         RecoveryEntries, HistoryRequest, HistoryReply, Seal, SealAnswer>(
              frame, [&](auto message) { handle_replication(link.get_peer(), std::move(message)); }) ||
          dispatch_frame<RelayedClocks>(frame, [&](const auto& message) { handle_clocks(message); });
    } else if (ProcessorPool* pool = find_pool(link)) {
      is_known =
          dispatch_frame<LeaseAccepted, LeaseRefused, LeaseWarm>(
              frame, [&](auto message) { handle_lease(link.get_peer(), std::move(message)); }) ||
          dispatch_frame<ProcessorLoad>(frame, [&](auto load) { pool->handle_load(link.get_peer(), load); });
    } else {
      is_known = dispatch_frame<OpenInput, ReplayOffer, ReplayUnit, ReplayEnd, IngestSealed, SuspendInput,
                                InputDeferred, IngestClock, MergerCutoff, EndInput, Subscribe, ReportAudience,
                                RequestEarlyRelease, CloseStream, WatchLeader, UnwatchLeader, InputCue,
                                ReplayCues, PayloadReply, ReadHolder>(
          frame, [&](auto message) { handle_stream(link, std::move(message)); });
    }
    if (!is_known && !directory_.serve_cached_view(link, frame)) link.handle_unknown_frame(frame);
  }

  void handle_report(const Link& link, const ReportUnreachable& report) {
    if (link.get_peer_role() != Role::merger) {
      const NodeEntry* target = directory_.find_node(report.merger);
      if (target != nullptr && target->role == Role::merger && target->id != directory_.get_self_id())
        peers_.send(report.merger, ReportUnreachable{report.merger, link.get_peer()});
    } else if (report.merger == directory_.get_self_id()) {
      reachability_.handle_report(report.reporter);
    }
  }

  template <class Message>
  void handle_replication(NodeId peer, Message message) {
    if constexpr (std::is_same_v<Message, HistoryRequest> || std::is_same_v<Message, HistoryReply>)
      history_copy_end_time_ = runtime_.now() + replica_context_.environment.timing.get_stall_timeout();
    if (HostedChannel* channel = channels_.find_channel_for_update(message.channel)) {
      return channel->handle_replication(peer, std::move(message));
    }
    if constexpr (std::is_same_v<Message, HistoryRequest>)
      peers_.send(peer, HistoryReply{.channel = message.channel, .last_entry = message.last_entry});
    if constexpr (std::is_same_v<Message, Seal>)
      peers_.send(peer, SealAnswer{.channel = message.channel, .term = message.term, .boot_id = boot_id_});
  }

  template <class Message>
  void handle_lease(NodeId processor, const Message& message) {
    if (ChannelLeader* leader = channels_.find_leader_for_update(message.lease.channel))
      leader->get_leases().handle_message(processor, message);
  }

  static void refuse_stream(Link& link, const StreamKey& stream) {
    link.send(CloseStream{stream, {ErrorCode::unavailable, "this merger does not lead the channel"}});
  }

  OutputStreams* find_outputs_for_update(ChannelId id) {
    ChannelLeader* leader = channels_.find_leader_for_update(id);
    return leader == nullptr ? nullptr : &leader->get_outputs();
  }

  template <class InputMessage>
  void handle_stream(Link& link, InputMessage message) {
    if (ChannelLeader* leader = channels_.find_leader_for_update(message.stream.channel)) {
      leader->get_input().handle_message(link, std::move(message));
    } else if constexpr (std::is_same_v<InputMessage, OpenInput>) {
      refuse_stream(link, message.stream);
    }
  }

  void handle_stream(Link& link, const Subscribe& message) {
    OutputStreams* outputs = find_outputs_for_update(message.stream.channel);
    outputs != nullptr ? outputs->open(link, message) : refuse_stream(link, message.stream);
  }

  void handle_stream(Link& link, const ReadHolder& message) { holder_readers_.open(link, message); }

  const ReplicaLog* find_log(ChannelId id) {
    const auto* slot = channels_.find_slot(id);
    return slot == nullptr ? nullptr : &slot->channel.get_replica().get_log();
  }

  void handle_stream(Link& link, const ReportAudience& message) {
    if (OutputStreams* outputs = find_outputs_for_update(message.stream.channel))
      outputs->handle_audience(link, message);
  }

  void handle_stream(Link& link, const RequestEarlyRelease& message) {
    if (HostedChannel* channel = channels_.find_channel_for_update(message.stream.channel))
      channel->allow_early_release(link, message.stream);
  }

  void handle_stream(Link& link, const CloseStream& message) {
    holder_readers_.close(link, message.stream);
    if (ChannelLeader* leader = channels_.find_leader_for_update(message.stream.channel))
      leader->get_input().close(link, message.stream);
    if (OutputStreams* outputs = find_outputs_for_update(message.stream.channel))
      outputs->close(link, message.stream);
  }

  void handle_stream(Link& link, const IngestSealed& message) {
    if (HostedChannel* channel = channels_.find_channel_for_update(message.channel))
      channel->handle_ingest_seal(link.get_peer(), message);
  }

  void handle_stream(Link& link, const IngestClock& message) {
    if (link.get_peer_role() == Role::ingest) replica_context_.clocks.add_measurement(message.reading);
  }

  void handle_clocks(const RelayedClocks& message) {
    const Instant now = runtime_.read_clocks().monotonic_time;
    for (const ClockReading& reading : message.readings) replica_context_.clocks.add_bound(reading, now);
  }

  void handle_stream(Link& link, const MergerCutoff& message) {
    lag_announcer_.set_proposal(link, message.cutoff);
  }

  void handle_stream(Link& link, WatchLeader message) {
    leader_watches_.emplace(message.channel, link.get_id());
    if (channels_.find_leader_for_update(message.channel) != nullptr)
      send_leader_notice(link, message.channel);
  }

  void handle_stream(Link& link, UnwatchLeader message) {
    leader_watches_.erase({message.channel, link.get_id()});
  }

  void announce_leadership(ChannelId id) {
    ++leadership_count_;
    for (auto watch = leader_watches_.lower_bound({id, LinkId::none});
         watch != leader_watches_.end() && watch->first == id; ++watch) {
      send_leader_notice(*links_.find(watch->second), id);
    }
  }

  void send_leader_notice(Link& link, ChannelId id) {
    link.send(LeaderNotice{id, channels_.find_slot(id)->channel.get_replica().get_term(),
                           directory_.get_self_id()});
  }

  ReportActivity measure_activity() {
    ReportActivity report{.storage = StorageActivity{.is_congested = store_.is_congested()}};
    for (auto& [id, slot] : channels_.get_slots()) {
      if (slot.channel.needs_repair()) ++report.storage->recovering_replica_count;
      if (ChannelLeader* leader = slot.channel.get_leader()) leader->report_activity(report);
    }
    return report;
  }

  uint32_t count_led_channels() const {
    const auto is_led = [](const auto& item) { return item.second.channel.get_leader() != nullptr; };
    return std::ranges::count_if(channels_.get_slots(), is_led);
  }

  NodeLoad measure_load() {
    DiskLoad disk = store_.measure_load();
    disk.is_copying_history = runtime_.now() < history_copy_end_time_;
    return {.item_count = count_led_channels(),
            .pressure = store_.is_congested() ? 1.0F : runtime_.get_utilization(),
            .queueing_delay = runtime_.get_lag(),
            .is_starved = runtime_.is_starved(),
            .disk = disk,
            .late_echo_share = links_.compute_late_echo_share(),
            .has_cutoff = lag_announcer_.has_cutoff(),
            .unreachable_mergers = peers_.list_unreachable_peers(),
            .is_cut_off = replica_context_.environment.cut_off_mask != 0,
            .network_delay = peers_.get_network_delay()};
  }

  Runtime& runtime_;
  Directory& directory_;
  LogStore& store_;
  std::string name_;
  std::function<StoreMetrics()> get_store_metrics_;
  LinkPool links_;
  LagAnnouncer lag_announcer_{runtime_, directory_, links_};
  PeerTable peers_;
  ProcessorPool video_pool_;
  ProcessorPool audio_pool_;
  const uint64_t boot_id_;
  ReplicaContext replica_context_;
  LeaseContext lease_context_;

  ChannelScheduler channels_;
  MessageBatch batch_;
  HolderReaders holder_readers_{replica_context_, [this](ChannelId id) { return find_log(id); }};
  std::set<std::pair<ChannelId, LinkId>> leader_watches_;
  uint64_t leadership_count_ = 0;
  Instant history_copy_end_time_;

  std::function<void()> on_drained_;
  std::optional<DrainPolicy> drain_policy_;
  Reachability reachability_{runtime_, links_, directory_};
  /// Since when the directory has lacked each replica.
  std::map<ChannelId, Instant> unlisted_times_;
  PeriodicTimer unlisted_timer_{runtime_, 10s, [this] { expire_unlisted_replicas(); }};
  PeriodicTimer tick_timer_;
};

Merger::Merger(Runtime& runtime, Directory& directory, LogStore& store, const MergerOptions& options)
    : impl_(std::make_unique<Impl>(runtime, directory, store, options)) {}

Merger::~Merger() = default;

void Merger::start_drain(std::function<void()> on_drained) { impl_->start_drain(std::move(on_drained)); }

StatusDocument Merger::get_status() const { return impl_->get_status({}); }

}  // namespace tracksplit
