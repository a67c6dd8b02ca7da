#include "processor/processor.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "processor/lease_runner.h"
#include "processor/utilization_meter.h"
#include "stage/program_launcher.h"

namespace tracksplit {
namespace {

constexpr uint64_t microcores_per_core = 1'000'000;
constexpr Duration load_report_delay = 25ms;
/// How long a channel's term is remembered after its last offer or lease. Forgetting it wastes work at worst:
/// the merger's epoch check keeps stale results out.
constexpr Duration term_retention = 60s;

struct LeaseKeyHash {
  size_t operator()(const LeaseKey& key) const {
    return absl::HashOf(to_integer(key.channel), uint64_t{key.epoch.counter} << 8 | key.track);
  }
};

Role get_role(Source pool) { return pool == Source::video ? Role::video_processor : Role::audio_processor; }

const char* get_role_name(Source pool) {
  return pool == Source::video ? "video_processor" : "audio_processor";
}

int64_t to_microseconds(std::chrono::nanoseconds time) {
  return std::chrono::duration_cast<Duration>(time).count();
}

}  // namespace

class Processor::Impl {
 public:
  Impl(Runtime& runtime, Directory& directory, WorkExecutor& executor, ProcessorOptions options)
      : runtime_(runtime),
        directory_(directory),
        options_(std::move(options)),
        capacity_microcores_(executor.get_core_count() * microcores_per_core),
        environment_{.runtime = runtime, .executor = executor, .launcher = options_.launcher},
        program_meter_(runtime.now(), executor.get_core_count()),
        links_(runtime, {.node = directory.get_self_id(), .role = get_role(options_.pool)},
               {.on_frame = [this](Link& link, const Frame& frame) { handle_frame(link, frame); },
                .on_up = [this](Link& link) { handle_link_up(link); },
                .on_down = [this](Link& link, LinkLoss loss) { handle_link_down(link, loss); },
                .on_status = [this](const StatusRequest& request) { return format_status(request); }}),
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

  void drain(std::function<void()> on_drained) {
    on_drained_ = std::move(on_drained);
    is_draining_ = true;
    directory_.announce_drain();
    report_load();
    drain_timer_->start_at(runtime_.now() + (leases_.empty() ? 0us : options_.drain_timeout));
  }

 private:
  struct ChannelTerm {
    Term term = 0;
    Instant last_use_time;
  };
  using LeaseMap = std::map<LeaseKey, std::unique_ptr<LeaseRunner>>;

  void handle_frame(Link& link, const Frame& frame) {
    const bool is_known = dispatch_frame<Work, OfferLease, ReleaseLease, ProbeLease, FlushLease>(
        frame, [&](auto&& message) { handle_message(link, std::forward<decltype(message)>(message)); });
    if (!is_known) link.handle_unknown_frame(frame);
  }

  // Messages for an unknown lease are normal: they were sent before the merger learned of its end.
  void handle_message(Link& link, Work&& work) {
    if (auto* lease = find_lease(link, work.lease)) lease->submit_work(work.position, std::move(work.unit));
  }
  void handle_message(Link& link, const ProbeLease& probe) {
    if (auto* lease = find_lease(link, probe.lease)) lease->probe_warmth();
  }
  void handle_message(Link& link, const FlushLease& flush) {
    if (auto* lease = find_lease(link, flush.lease)) lease->flush();
  }
  void handle_message(Link& link, const ReleaseLease& release) {
    if (find_lease(link, release.lease) != nullptr) remove_lease(leases_.find(release.lease));
  }

  void handle_message(Link& link, const OfferLease& offer) {
    // A repeated offer starts the lease over, such as on a new link whose predecessor is not yet closed here.
    if (const auto found = leases_.find(offer.lease); found != leases_.end()) remove_lease(found);
    std::optional<std::string> refusal = check_term(offer.lease);
    if (!refusal) refusal = check_admission(offer);
    if (refusal) {
      ++refused_offer_count_;
      return link.send(LeaseRefused{.lease = offer.lease, .reason = std::move(*refusal)});
    }
    try {
      add_lease(link, offer);
    } catch (const std::exception& error) {
      ++stage_error_count_;
      spdlog::warn("cannot start stage: channel={:?} track={:?}: {}", offer.channel_name, offer.track.name,
                   error.what());
      return link.send(LeaseRefused{.lease = offer.lease, .is_stage_error = true, .reason = error.what()});
    }
    ++accepted_offer_count_;
    link.send(LeaseAccepted{.lease = offer.lease});
  }

  /// Fences the channel's lower terms. Returns the refusal if the term of `key` is itself fenced.
  std::optional<std::string> check_term(const LeaseKey& key) {
    ChannelTerm& channel = terms_[key.channel];
    channel.last_use_time = runtime_.now();
    const auto describe_fence = [&](Term term) {
      return fmt::format("term={} is below current_term={}", term, channel.term);
    };
    if (key.epoch.term < channel.term) return describe_fence(key.epoch.term);
    if (std::exchange(channel.term, key.epoch.term) == key.epoch.term) return std::nullopt;
    auto lease = leases_.lower_bound({.channel = key.channel});
    while (lease != leases_.end() && lease->first.channel == key.channel) {
      const LeaseKey fenced_key = (lease++)->first;
      abandon_lease({.lease = fenced_key, .reason = describe_fence(fenced_key.epoch.term)});
    }
    return std::nullopt;
  }

  std::optional<std::string> check_admission(const OfferLease& offer) {
    if (is_draining_) return "the processor is draining";
    if (offer.track.source != options_.pool) {
      return fmt::format("track {:?} does not run on a {}", offer.track.name, get_role_name(options_.pool));
    }
    std::optional<std::string> refusal = check_capacity(offer);
    // A silent merger's channels fail over to other leaders, whose tracks need its share of this node.
    while (refusal && offer.is_failover && abandon_silent_lease()) refusal = check_capacity(offer);
    return refusal;
  }

  std::optional<std::string> check_capacity(const OfferLease& offer) const {
    if (options_.max_track_count != 0 && leases_.size() >= options_.max_track_count) {
      return fmt::format("track_count has reached max_track_count={}", options_.max_track_count);
    }
    const double share = offer.is_failover ? failover_utilization_limit : planned_utilization_limit;
    const auto limit = static_cast<uint64_t>(share * capacity_microcores_);
    const uint64_t cost = offer.track.cost_microcores;
    if (cost <= limit && reserved_microcores_ <= limit - cost) return std::nullopt;
    return fmt::format("cost_microcores={} with reserved_microcores={} exceeds limit_microcores={}", cost,
                       reserved_microcores_, limit);
  }

  bool abandon_silent_lease() {
    const auto found =
        std::ranges::find_if(leases_, [](const auto& lease) { return !lease.second->get_link().is_up(); });
    if (found == leases_.end()) return false;
    abandon_lease({.lease = found->first, .reason = "the lease was not renewed and its capacity is needed"});
    return true;
  }

  LeaseRunner* find_lease(const Link& link, const LeaseKey& key) {
    const auto found = lease_index_.find(key);
    return found != lease_index_.end() && &found->second->get_link() == &link ? found->second : nullptr;
  }

  void add_lease(Link& link, const OfferLease& offer) {
    auto lease =
        std::make_unique<LeaseRunner>(environment_, offer, link, lease_counters_,
                                      [this](const LeaseRefused& refusal) { handle_abandon(refusal); });
    reserved_microcores_ += lease->get_cost_microcores();
    lease_index_.emplace(offer.lease, lease.get());
    leases_.emplace(offer.lease, std::move(lease));
    schedule_load_report();
  }

  void handle_abandon(const LeaseRefused& refusal) {
    const LeaseRunner& lease = *leases_.at(refusal.lease);
    spdlog::warn("lease abandoned: channel={:?} track={:?}: {}", lease.get_channel_name(),
                 lease.get_track_name(), refusal.reason);
    if (refusal.is_stage_error) ++stage_error_count_;
    abandon_lease(refusal);
  }

  void abandon_lease(const LeaseRefused& refusal) {
    const auto found = leases_.find(refusal.lease);
    ++abandoned_lease_count_;
    found->second->get_link().send(refusal);
    remove_lease(found);
  }

  LeaseMap::iterator remove_lease(LeaseMap::iterator lease) {
    reserved_microcores_ -= lease->second->get_cost_microcores();
    terms_[lease->first.channel].last_use_time = runtime_.now();
    lease_index_.erase(lease->first);
    schedule_load_report();
    if (is_draining_ && leases_.size() == 1) drain_timer_->start_at(runtime_.now());
    return leases_.erase(lease);
  }

  void handle_link_up(Link& link) {
    merger_links_.emplace(link.get_id(), &link);
    link.send(get_load_message());
  }

  void handle_link_down(Link& link, LinkLoss loss) {
    // A silent link loses no message, so keeping its leases makes a false suspicion free.
    if (loss == LinkLoss::silent) return;
    merger_links_.erase(link.get_id());
    for (auto lease = leases_.begin(); lease != leases_.end();) {
      lease = &lease->second->get_link() == &link ? remove_lease(lease) : std::next(lease);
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
    return {.reserved_microcores = reserved_microcores_,
            .track_count = static_cast<uint32_t>(leases_.size()),
            .is_draining = is_draining_};
  }

  void schedule_load_report() {
    if (!load_timer_->is_running()) load_timer_->start_at(runtime_.now() + load_report_delay);
  }

  void report_load() {
    for (const auto& [id, link] : merger_links_) link->send(get_load_message());
  }

  /// Includes the stage programs, so that admission stops if they cost more than their pipeline declares.
  float measure_work_utilization() {
    if (options_.launcher != nullptr) program_meter_.add_busy_time(options_.launcher->take_cpu_time());
    return std::min(
        environment_.executor.measure_utilization() + program_meter_.measure_utilization(runtime_.now()),
        1.0F);
  }

  NodeLoad measure_load() {
    return {.item_count = static_cast<uint32_t>(leases_.size()),
            .pressure = std::max(runtime_.get_utilization(), measure_work_utilization())};
  }

  void finish_drain() {
    if (!on_drained_) return;
    if (!leases_.empty()) spdlog::warn("drain timed out with track_count={}", leases_.size());
    std::exchange(on_drained_, nullptr)();
  }

  std::string format_status(const StatusRequest& request) {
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
    nlohmann::json status{
        {"name", options_.node.name},
        {"role", get_role_name(options_.pool)},
        {"node_id", to_integer(directory_.get_self_id())},
        {"is_ready", !is_draining_ && directory_.find_node(directory_.get_self_id()) != nullptr},
        {"is_draining", is_draining_},
        {"item_count", leases_.size()},
        {"counters",
         {{"stage_cpu_us", to_microseconds(environment_.counters->cpu_time)},
          {"decode_cpu_us", to_microseconds(environment_.counters->decode_cpu_time)},
          {"result_count", lease_counters_.result_count},
          {"decoded_unit_count", lease_counters_.decoded_unit_count},
          {"accepted_offer_count", accepted_offer_count_},
          {"refused_offer_count", refused_offer_count_},
          {"abandoned_lease_count", abandoned_lease_count_},
          {"stage_error_count", stage_error_count_}}},
        {"gauges",
         {{"capacity_microcores", capacity_microcores_},
          {"reserved_microcores", reserved_microcores_},
          {"pending_unit_count", pending_unit_count},
          {"merger_link_count", merger_links_.size()},
          {"loop_utilization", runtime_.get_utilization()},
          {"work_utilization", measure_work_utilization()}}}};
    if (!request.channel.empty()) status["leases"] = std::move(leases);
    return status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  Runtime& runtime_;
  Directory& directory_;
  const ProcessorOptions options_;
  const uint64_t capacity_microcores_;
  const StageEnvironment environment_;
  UtilizationMeter program_meter_;
  LinkPool links_;
  std::map<LinkId, Link*> merger_links_;
  std::map<ChannelId, ChannelTerm> terms_;
  LeaseCounters lease_counters_;
  /// Ordered for deterministic iteration; lease_index_ serves the lookup per unit.
  LeaseMap leases_;
  absl::flat_hash_map<LeaseKey, LeaseRunner*, LeaseKeyHash> lease_index_;
  uint64_t reserved_microcores_ = 0;
  uint64_t accepted_offer_count_ = 0;
  uint64_t refused_offer_count_ = 0;
  uint64_t abandoned_lease_count_ = 0;
  uint64_t stage_error_count_ = 0;
  bool is_draining_ = false;
  std::function<void()> on_drained_;
  std::unique_ptr<Timer> load_timer_;
  std::unique_ptr<Timer> drain_timer_;
  PeriodicTimer term_expiry_timer_;
};

Processor::Processor(Runtime& runtime, Directory& directory, WorkExecutor& executor, ProcessorOptions options)
    : impl_(std::make_unique<Impl>(runtime, directory, executor, std::move(options))) {}

Processor::~Processor() = default;

void Processor::drain(std::function<void()> on_drained) { impl_->drain(std::move(on_drained)); }

}  // namespace tracksplit
