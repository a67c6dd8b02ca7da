#include "roles/processor/processor.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "adapters/stage/stage_server.h"
#include "adapters/status/status_document.h"
#include "protocol/peer/shared_payloads.h"
#include "roles/processor/lease_runner.h"
#include "roles/processor/reservation_table.h"
#include "roles/processor/unreserved_load.h"
#include "roles/processor/utilization_meter.h"

namespace tracksplit {
namespace {

constexpr uint64_t microcores_per_core = 1'000'000;
constexpr Duration load_report_delay = 25ms;
/// How long a channel's term is remembered after its last offer or lease. Forgetting it wastes work at worst:
/// the merger's epoch check keeps stale results out.
constexpr Duration term_retention = 60s;

constexpr const char* drain_reason = "the processor is draining";

struct LeaseKeyHash {
  size_t operator()(const LeaseKey& key) const {
    return absl::HashOf(to_integer(key.channel), uint64_t{key.epoch.counter} << 8 | key.track);
  }
};

Role get_role(Source pool) { return pool == Source::video ? Role::video_processor : Role::audio_processor; }

int64_t to_microseconds(std::chrono::nanoseconds time) {
  return std::chrono::duration_cast<Duration>(time).count();
}

/// Deducts what the event loop and the kernel's network path need. That must be known before the first
/// channel, whose lanes are chosen before anything can be measured. Any more is measured as UnreservedLoad.
uint64_t compute_capacity(uint32_t core_count, const ProcessorOptions& options) {
  constexpr uint64_t system_microcores_per_core = 40'000;
  constexpr uint64_t max_system_microcores = 80'000;
  const double cores = options.core_share * core_count;
  const uint64_t system_microcores =
      std::min(static_cast<uint64_t>(cores * system_microcores_per_core), max_system_microcores);
  return static_cast<uint64_t>(cores * microcores_per_core) - (options.has_all_cores ? system_microcores : 0);
}

}  // namespace

class Processor::Impl {
 public:
  Impl(Runtime& runtime, Directory& directory, WorkExecutor& executor, ProcessorOptions options)
      : runtime_(runtime),
        directory_(directory),
        options_(std::move(options)),
        capacity_microcores_(compute_capacity(executor.get_core_count(), options_)),
        environment_{.runtime = runtime,
                     .executor = executor,
                     .launcher = options_.launcher,
                     .servers = start_servers()},
        program_meter_(runtime.now(), executor.get_core_count()),
        links_(
            runtime, {.node = directory.get_self_id(), .role = get_role(options_.pool)},
            {.on_frame = [this](Link& link, const Frame& frame) { handle_frame(link, frame); },
             .on_up = [this](Link& link) { handle_link_up(link); },
             .on_down = [this](Link& link, LinkLoss loss) { handle_link_down(link, loss); },
             .on_status = [this](const StatusRequest& request) { return format_status(get_status(request)); },
             .is_fenced = [&directory](NodeId node) { return directory.is_node_lost(node); }},
            options_.links),
        reservations_(capacity_microcores_, options_.max_track_count,
                      [this](const LeaseKey& key) { return is_orphan(key); }),
        resume_timer_(runtime.create_timer([this] { expire_detached_leases(); })),
        load_timer_(runtime.create_timer([this] { report_load(); })),
        drain_timer_(runtime.create_timer([this] { finish_drain(); })),
        term_expiry_timer_(runtime, term_retention / 4, [this] { expire_terms(); }) {
    const std::string address = links_.listen(options_.node.listen_address);
    directory.start({.id = directory.get_self_id(),
                     .role = get_role(options_.pool),
                     .name = options_.node.name,
                     .zone = options_.node.zone,
                     .peer_address = options_.node.get_advertised_address(address),
                     .capacity_microcores = capacity_microcores_,
                     .max_item_count = options_.max_track_count},
                    {.on_node_change = [](NodeId) {},
                     .on_channel_change = [](ChannelId) {},
                     .get_load = [this] { return measure_load(); }});
  }

  void start_drain(std::function<void()> on_drained) {
    on_drained_ = std::move(on_drained);
    is_draining_ = true;
    drain_deadline_ = runtime_.now() + options_.max_drain_duration;
    directory_.announce_drain();
    for (const LeaseKey& key : list_leases([](const LeaseRunner&) { return true; })) {
      if (is_preemptible(reservations_.get_reservation(key)))
        abandon_lease({.lease = key, .reason = drain_reason});
    }
    report_load();
    drain_timer_->start_at(runtime_.now() + (leases_.empty() ? 0us : options_.drain_timeout));
  }

  StatusDocument get_status(const StatusRequest& request) {
    size_t pending_unit_count = 0;
    nlohmann::json leases = nlohmann::json::array();
    for (const auto& [key, lease] : leases_) {
      pending_unit_count += lease->get_pending_count();
      if (request.channel != "*" && request.channel != lease->get_channel_name()) continue;
      leases.push_back({{"channel", lease->get_channel_name()},
                        {"incarnation", to_integer(key.channel)},
                        {"track", lease->get_track_name()},
                        {"epoch", {key.epoch.term, key.epoch.counter}},
                        {"pending_count", lease->get_pending_count()}});
    }
    const ProcessorLoad load = reservations_.compute_load();
    StatusDocument status{
        .name = options_.node.name,
        .role = get_role(options_.pool),
        .node_id = directory_.get_self_id(),
        .is_ready =
            !is_draining_ && !is_loading() && directory_.find_node(directory_.get_self_id()) != nullptr,
        .item_count = static_cast<uint64_t>(load.reserved.track_count),
        .counters = {{"stage_cpu_us", to_microseconds(environment_.counters->cpu_time)},
                     {"decode_cpu_us", to_microseconds(environment_.counters->decode_cpu_time)},
                     {"result_count", lease_statistics_.result_count},
                     {"decoded_unit_count", lease_statistics_.decoded_unit_count},
                     {"accepted_offer_count", accepted_offer_count_},
                     {"refused_offer_count", refused_offer_count_},
                     {"resumed_lease_count", resumed_lease_count_},
                     {"abandoned_lease_count", abandoned_lease_count_},
                     {"stage_error_count", stage_error_count_}},
        .gauges = {{"capacity_microcores", capacity_microcores_},
                   {"reserved_microcores", load.reserved.microcores},
                   {"duplicate_count", load.duplicates.track_count},
                   {"standby_count", leases_.size() - (load.reserved + load.duplicates).track_count},
                   {"pending_unit_count", pending_unit_count},
                   {"merger_link_count", merger_links_.size()},
                   {"loop_utilization", runtime_.get_utilization()},
                   {"work_utilization", measure_work_utilization()}},
        .details = {{"is_draining", is_draining_}}};
    if (!request.channel.empty()) status.details["leases"] = std::move(leases);
    return status;
  }

 private:
  struct ChannelTerm {
    Term term{};
    Instant last_use_time;
    std::map<LinkId, SharedPayloads> shared_payloads;
  };

  std::map<std::string, std::shared_ptr<StageServer>> start_servers() {
    std::map<std::string, std::shared_ptr<StageServer>> servers;
    if (options_.launcher == nullptr) return servers;
    for (const auto& [kind, path] : options_.launcher->list_servers()) {
      servers[kind] = std::make_shared<StageServer>(runtime_, *options_.launcher, path, options_.pool,
                                                    [this] { schedule_load_report(); });
    }
    return servers;
  }

  bool is_loading() const {
    return std::ranges::any_of(environment_.servers, [](const auto& item) {
      return item.second->get_state() == StageServer::State::loading;
    });
  }

  void handle_frame(Link& link, const Frame& frame) {
    const bool is_known = dispatch_frame<Work, OfferLease, ReleaseLease, ProbeLease, FlushLease, ResumeLease,
                                         DetachLease, ReserveLease, SharedWork, PauseLease>(
        frame, [&](auto&& message) { handle_message(link, std::forward<decltype(message)>(message)); });
    if (!is_known) link.handle_unknown_frame(frame);
  }

  // Messages for an unknown lease are normal: they were sent before the merger learned of its end.
  void handle_message(Link& link, Work&& work) {
    if (auto* lease = find_lease(link, work.lease)) lease->submit_work(std::move(work));
  }
  void handle_message(Link& link, SharedWork&& message) {
    const LeaseKey key = message.work.lease;
    ChannelTerm& channel = terms_[key.channel];
    channel.last_use_time = runtime_.now();
    if (channel.shared_payloads[link.get_id()].restore_repeated(message)) {
      handle_message(link, std::move(message.work));
    } else if (find_lease(link, key) != nullptr) {
      abandon_lease({.lease = key,
                     .reason = fmt::format("no payload was kept for position={}", message.work.position)});
    }
  }
  void handle_message(Link& link, const ProbeLease& probe) {
    if (auto* lease = find_lease(link, probe.lease)) lease->probe_warmup();
  }
  void handle_message(Link& link, const FlushLease& flush) {
    if (auto* lease = find_lease(link, flush.lease)) lease->flush();
  }
  void handle_message(Link& link, const PauseLease& pause) {
    if (auto* lease = find_lease(link, pause.lease)) lease->announce_pause();
  }
  void handle_message(Link& link, const ReleaseLease& release) {
    if (find_lease(link, release.lease) != nullptr) remove_lease(release.lease);
  }
  void handle_message(Link& link, const DetachLease& detach) {
    if (find_lease(link, detach.lease) != nullptr) detach_lease(detach.lease);
  }
  void handle_message(Link& link, const ReserveLease& request) {
    if (find_lease(link, request.lease) == nullptr) return;
    if (auto refusal = reserve_capacity(request)) abandon_lease({.lease = request.lease, .reason = *refusal});
  }

  void handle_message(Link& link, const OfferLease& offer) {
    std::optional<std::string> refusal = check_term(offer.lease.channel, offer.lease.epoch.term);
    if (!refusal) refusal = admit_offer(offer);
    if (refusal) {
      ++refused_offer_count_;
      return link.send(LeaseRefused{.lease = offer.lease, .reason = std::move(*refusal)});
    }
    try {
      auto lease =
          std::make_unique<LeaseRunner>(environment_, offer, link, lease_statistics_,
                                        [this](const LeaseRefused& cause) { handle_abandon(cause); });
      lease_index_.emplace(offer.lease, lease.get());
      leases_.emplace(offer.lease, std::move(lease));
      ++accepted_offer_count_;
    } catch (const std::exception& error) {
      reservations_.release(offer.lease);
      ++stage_error_count_;
      spdlog::warn("cannot start stage: channel={:?} track={:?}: {}", offer.channel_name, offer.track.name,
                   error.what());
      link.send(LeaseRefused{.lease = offer.lease, .is_stage_error = true, .reason = error.what()});
    }
  }

  void handle_message(Link& link, const ResumeLease& request) {
    const LeaseKey& key = request.lease;
    if (auto refusal = check_term(key.channel, request.term)) {
      return link.send(LeaseRefused{.lease = key, .reason = std::move(*refusal)});
    }
    if (resume_deadlines_.erase(key) != 0 && leases_.at(key)->resume(link, request.watermark)) {
      ++resumed_lease_count_;
      return schedule_load_report();
    }
    remove_lease(key);
    link.send(LeaseRefused{.lease = key,
                           .reason = fmt::format("no lease can resume at watermark={}",
                                                 request.watermark.value_or(Position{}))});
  }

  /// Fences the leaders of the channel's lower terms. Returns the refusal if `term` is itself fenced.
  std::optional<std::string> check_term(ChannelId id, Term term) {
    ChannelTerm& channel = terms_[id];
    channel.last_use_time = runtime_.now();
    const auto describe_fence = [&](Term fenced_term) {
      return fmt::format("term={} is below current_term={}", fenced_term, channel.term);
    };
    if (term < channel.term) return describe_fence(term);
    const Term previous_term = std::exchange(channel.term, term);
    if (previous_term == term) return std::nullopt;
    auto lease = leases_.lower_bound({.channel = id});
    while (lease != leases_.end() && lease->first.channel == id) {
      Link* link = lease->second->get_link();
      const LeaseKey key = (lease++)->first;
      if (link != nullptr) link->send(LeaseRefused{.lease = key, .reason = describe_fence(previous_term)});
      detach_lease(key);
    }
    return std::nullopt;
  }

  std::optional<std::string> admit_offer(const OfferLease& offer) {
    // A repeated offer starts the lease over, such as on a new link whose predecessor is not yet closed here.
    remove_lease(offer.lease);
    if (is_draining_) return drain_reason;
    if (offer.track.source != options_.pool) {
      return fmt::format("track {:?} does not run on a {}", offer.track.name,
                         get_role_name(get_role(options_.pool)));
    }
    return reserve_capacity(get_reservation_request(offer), offer.eviction);
  }

  std::optional<std::string> reserve_capacity(const ReserveLease& request,
                                              Eviction eviction = Eviction::none) {
    ReservationTable::Outcome outcome = reservations_.reserve(request, eviction);
    for (const LeaseKey& key : outcome.preempted) {
      abandon_lease({.lease = key,
                     .reason = is_orphan(key) ? "the lease was not renewed and its capacity is needed"
                                              : "the lease was preempted"});
    }
    // The leader must learn before the acceptance whether its lease has to wait for displaced ones.
    if (eviction == Eviction::smaller_tracks) report_load();
    schedule_load_report();
    return std::move(outcome.refusal);
  }

  bool is_orphan(const LeaseKey& key) const {
    // An offer has its reservation before its lease exists.
    const auto found = lease_index_.find(key);
    if (found == lease_index_.end()) return false;
    const Link* link = found->second->get_link();
    return link == nullptr || !link->is_up();
  }

  LeaseRunner* find_lease(const Link& link, const LeaseKey& key) {
    const auto found = lease_index_.find(key);
    return found != lease_index_.end() && found->second->get_link() == &link ? found->second : nullptr;
  }

  template <class Predicate>
  std::vector<LeaseKey> list_leases(Predicate predicate) const {
    std::vector<LeaseKey> keys;
    for (const auto& [key, lease] : leases_) {
      if (predicate(*lease)) keys.push_back(key);
    }
    return keys;
  }

  void handle_abandon(const LeaseRefused& refusal) {
    const LeaseRunner& lease = *leases_.at(refusal.lease);
    spdlog::warn("lease abandoned: channel={:?} track={:?}: {}", lease.get_channel_name(),
                 lease.get_track_name(), refusal.reason);
    if (refusal.is_stage_error) ++stage_error_count_;
    abandon_lease(refusal);
  }

  void abandon_lease(const LeaseRefused& refusal) {
    ++abandoned_lease_count_;
    if (Link* link = leases_.at(refusal.lease)->get_link()) link->send(refusal);
    remove_lease(refusal.lease);
  }

  void detach_lease(const LeaseKey& key) {
    leases_.at(key)->detach_link();
    resume_deadlines_[key] = runtime_.now() + lease_resume_timeout;
    if (!resume_timer_->is_running()) resume_timer_->start_at(resume_deadlines_[key]);
    schedule_load_report();
  }

  void expire_detached_leases() {
    Instant next_deadline = Instant::max();
    for (auto entry = resume_deadlines_.begin(); entry != resume_deadlines_.end();) {
      const auto [key, deadline] = *entry++;
      if (deadline <= runtime_.now()) {
        remove_lease(key);
      } else {
        next_deadline = std::min(next_deadline, deadline);
      }
    }
    if (!resume_deadlines_.empty()) resume_timer_->start_at(next_deadline);
  }

  void remove_lease(const LeaseKey& key) {
    if (lease_index_.erase(key) == 0) return;
    reservations_.release(key);
    resume_deadlines_.erase(key);
    terms_[key.channel].last_use_time = runtime_.now();
    leases_.erase(key);
    schedule_load_report();
    if (is_draining_ && leases_.empty()) drain_timer_->start_at(runtime_.now());
  }

  void handle_link_up(Link& link) {
    merger_links_.emplace(link.get_id(), &link);
    link.send(get_load_message());
    schedule_load_report();
  }

  void handle_link_down(Link& link, LinkLoss loss) {
    schedule_load_report();
    // A silent link loses no message, so its leases are kept and a false suspicion has no effect.
    if (loss == LinkLoss::silent) return;
    merger_links_.erase(link.get_id());
    for (auto& [id, channel] : terms_) channel.shared_payloads.erase(link.get_id());
    for (const LeaseKey& key :
         list_leases([&](const LeaseRunner& lease) { return lease.get_link() == &link; })) {
      detach_lease(key);
    }
  }

  void expire_terms() {
    std::erase_if(terms_, [this](const auto& entry) {
      const auto lease = leases_.lower_bound({.channel = entry.first});
      const bool has_lease = lease != leases_.end() && lease->first.channel == entry.first;
      return !has_lease && runtime_.now() - entry.second.last_use_time > term_retention;
    });
  }

  ProcessorLoad get_load_message() const {
    ProcessorLoad load = reservations_.compute_load();
    load.is_draining = is_draining_;
    load.is_loading = is_loading();
    load.unreserved_microcores = unreserved_load_.get_microcores();
    load.is_saturated = is_saturated_;
    return load;
  }

  void schedule_load_report() {
    if (!load_timer_->is_running()) load_timer_->start_at(runtime_.now() + load_report_delay);
  }

  void report_load() {
    const ProcessorLoad load = get_load_message();
    for (const auto& [id, link] : merger_links_) link->send(load);
  }

  /// Includes the stage programs, so that admission stops if they cost more than their pipeline declares.
  float measure_work_utilization() {
    if (options_.launcher != nullptr) program_meter_.add_busy_time(options_.launcher->take_cpu_time());
    return std::min(
        environment_.executor.measure_utilization() + program_meter_.measure_utilization(runtime_.now()),
        1.0F);
  }

  NodeLoad measure_load() {
    const ProcessorLoad load = get_load_message();
    const float work_utilization = measure_work_utilization();
    unreserved_load_.add_sample(work_utilization * static_cast<double>(capacity_microcores_),
                                (load.reserved + load.duplicates).microcores);
    is_saturated_ = work_utilization >= saturation_utilization;
    const auto to_percent = [this](uint64_t microcores) { return 100 * microcores / capacity_microcores_; };
    if (is_saturated_ != load.is_saturated ||
        to_percent(unreserved_load_.get_microcores()) != to_percent(load.unreserved_microcores)) {
      schedule_load_report();
    }
    return {.item_count = load.reserved.track_count,
            .pressure = std::max(runtime_.get_utilization(), work_utilization),
            .queueing_delay = runtime_.get_lag(),
            .unreserved_microcores = unreserved_load_.get_excess_microcores(),
            .late_echo_share = links_.compute_late_echo_share(),
            .network_delay = links_.get_network_delay()};
  }

  void finish_drain() {
    if (!on_drained_) return;
    if (reservations_.compute_load().leaving.track_count != 0 && runtime_.now() < drain_deadline_)
      return drain_timer_->start_at(std::min(runtime_.now() + options_.drain_timeout, drain_deadline_));
    if (!leases_.empty()) spdlog::warn("drain timed out with track_count={}", leases_.size());
    std::exchange(on_drained_, nullptr)();
  }

  Runtime& runtime_;
  Directory& directory_;
  const ProcessorOptions options_;
  const uint64_t capacity_microcores_;
  const StageEnvironment environment_;
  UtilizationMeter program_meter_;
  UnreservedLoad unreserved_load_;
  LinkPool links_;
  std::map<LinkId, Link*> merger_links_;
  std::map<ChannelId, ChannelTerm> terms_;
  LeaseStatistics lease_statistics_;
  /// Ordered for deterministic iteration; lease_index_ serves the lookup per unit.
  std::map<LeaseKey, std::unique_ptr<LeaseRunner>> leases_;
  absl::flat_hash_map<LeaseKey, LeaseRunner*, LeaseKeyHash> lease_index_;
  ReservationTable reservations_;
  /// When each detached lease ends unless it is resumed.
  std::map<LeaseKey, Instant> resume_deadlines_;
  uint64_t resumed_lease_count_ = 0;
  uint64_t accepted_offer_count_ = 0;
  uint64_t refused_offer_count_ = 0;
  uint64_t abandoned_lease_count_ = 0;
  uint64_t stage_error_count_ = 0;
  bool is_draining_ = false;
  Instant drain_deadline_;
  bool is_saturated_ = false;
  std::function<void()> on_drained_;
  std::unique_ptr<Timer> resume_timer_;
  std::unique_ptr<Timer> load_timer_;
  std::unique_ptr<Timer> drain_timer_;
  PeriodicTimer term_expiry_timer_;
};

Processor::Processor(Runtime& runtime, Directory& directory, WorkExecutor& executor, ProcessorOptions options)
    : impl_(std::make_unique<Impl>(runtime, directory, executor, std::move(options))) {}

Processor::~Processor() = default;

void Processor::start_drain(std::function<void()> on_drained) { impl_->start_drain(std::move(on_drained)); }

StatusDocument Processor::get_status() const { return impl_->get_status({}); }

}  // namespace tracksplit
