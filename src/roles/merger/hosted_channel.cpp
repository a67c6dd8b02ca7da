#include "roles/merger/hosted_channel.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/core/output_delay.h"
#include "channel/replication/quorum.h"

namespace tracksplit {
namespace {

/// Most replicas are followers with nothing to do, and visiting one costs several cache misses.
constexpr Duration follower_tick_interval = 2 * default_timing.heartbeat_interval;
constexpr Duration leader_tick_interval = default_timing.get_min_jitter() * 3 / 2;

}  // namespace

HostedChannel::HostedChannel(ReplicaContext& replica_context, LeaseContext& lease_context,
                             Directory& directory, StoredReplica stored, Handlers handlers)
    : replica_context_(replica_context),
      lease_context_(lease_context),
      directory_(directory),
      handlers_(std::move(handlers)),
      driver_(replica_context, std::move(stored)) {}

HostedChannel::~HostedChannel() {
  if (report_) directory_.withdraw_report(get_id());
}

void HostedChannel::prefetch(const ChannelAccess& access, size_t depth) const {
  if (depth == 0) return prefetch_object(*this);
  if (depth == 1) driver_.prefetch_members();
  if (leader_ == nullptr) return;
  depth == 1 ? prefetch_object(*leader_) : leader_->prefetch(access, depth - 2);
}

bool HostedChannel::needs_repair() const {
  if (!replica_.is_leader()) {
    const bool is_holder = replica_.get_duty() == ReplicaDuty::holder;
    return (is_holder ? !replica_.is_complete() : replica_.is_recovering()) || !replica_.has_live_leader();
  }
  return replica_.get_leadership().count_complete_voters() < replication_factor ||
         replica_.get_settled_placement_version() == 0;
}

bool HostedChannel::needs_archive(const ChannelEntry& entry) const {
  if (entry.generations.empty()) return false;
  const ReplicaLog& log = replica_.get_log();
  const GenerationEntry& generation = entry.generations.back();
  const NodeId self = directory_.get_self_id();
  const bool is_first_voter = contains_node(entry.replicas, self) &&
                              std::ranges::count(generation.voters, self, &GenerationVoter::id) != 0;
  return log.get_last_index() != LogIndex{} &&
         log.get_generation() < get_generation_number(generation.term) &&
         log.get_state().created_placement_version < generation.placement_version &&
         !contains_node(entry.retiring, self) && !is_first_voter;
}

void HostedChannel::update_entry(const ChannelEntry& entry) {
  driver_.run_step([&] {
    replica_.set_placement({entry.placement_version, entry.replicas, entry.retiring, entry.generations});
  });
  follow_role();
  if (entry.config) driver_.update_config(*entry.config);
  if (!entry.shed_reason.empty()) driver_.allow_store_reserve();
  // After a rollback, the log of an ended channel may lack its EndRecord.
  is_stopping_ = entry.state >= ChannelState::stopping;
  if (leader_ != nullptr) leader_->follow_entry(entry);
}

void HostedChannel::relay_clocks(NodeId peer) {
  const ChannelConfig& config = replica_.get_log().get_config();
  const Duration delay = compute_max_viewer_delay(config);
  Link* link = delay > 0us ? replica_context_.peers.get_link(peer) : nullptr;
  if (link != nullptr && link->is_up())
    link->send(RelayedClocks{replica_context_.clocks.list_readings(config.retention + delay)});
}

void HostedChannel::allow_early_release(const Link& link, const StreamKey& stream) {
  driver_.add_sync_watcher(link.get_id());
  if (leader_ != nullptr)
    leader_->get_outputs().allow_early_release(link, stream, replica_context_.runtime.now());
}

void HostedChannel::handle_peer_down(NodeId peer) {
  driver_.run_step([&] { replica_.handle_link_down(peer); });
}

void HostedChannel::follow_role() {
  if (led_term_ == Term{} ||
      ((replica_.is_leader() || replica_.is_taking_over()) && replica_.get_term() == led_term_))
    return;
  spdlog::info("stopped leading: channel={:?} incarnation={} term={}", get_name(), to_integer(get_id()),
               std::exchange(led_term_, Term{}));
  adoption_ = nullptr;
  rebuild_ = nullptr;
  leader_ = nullptr;
  if (std::exchange(report_, std::nullopt)) directory_.withdraw_report(get_id());
}

void HostedChannel::continue_adoption(const Takeover::Adoption& adoption) {
  led_term_ = replica_.get_term();
  if (adoption_ == nullptr)
    adoption_ = std::make_unique<AdoptionReplay>(driver_.get_log(), adoption, handlers_.request_flush);
  const LogReplay::Status status = adoption_->replay_available();
  if (status == LogReplay::Status::in_progress) return;
  const std::unique_ptr<AdoptionReplay> replay = std::move(adoption_);
  if (status == LogReplay::Status::failed) {
    spdlog::error("cannot read the adopted log: channel={:?} incarnation={} index={}", get_name(),
                  to_integer(get_id()), replay->get_next_index());
    return replica_.withdraw_adoption(replay->get_next_index());
  }
  spdlog::info(
      "took over the log: channel={:?} incarnation={} generation={} is_lossless={} last_index={} "
      "shared_index={}",
      get_name(), to_integer(get_id()), get_generation_number(led_term_), adoption.is_lossless,
      driver_.get_log().get_last_index(), adoption.shared_index);
  driver_.run_step([&] { replica_.start_generation(replay->get_shared_bundle_ends()); });
}

void HostedChannel::continue_rebuild() {
  const StoredLog& log = driver_.get_log();
  led_term_ = replica_.get_term();
  if (rebuild_ == nullptr) {
    rebuild_ = LogReplay::create(log, std::array{std::numeric_limits<BundleIndex>::max()},
                                 log.get_last_index(), handlers_.request_flush);
    // After a restart, each edge's subscription would otherwise read the same entries from disk again.
    if (rebuild_ != nullptr) rebuild_->fill_cache(driver_.get_log());
  }
  const LogReplay::Status status =
      rebuild_ != nullptr ? rebuild_->replay_available(log.get_last_index()) : LogReplay::Status::failed;

  if (status == LogReplay::Status::failed) {
    spdlog::error("cannot read the log of channel_id={}; resigning term={}", to_integer(get_id()), led_term_);
    replica_.resign_leadership();
    follow_role();
  } else if (status == LogReplay::Status::complete) {
    spdlog::info("elected as leader: channel={:?} incarnation={} term={}", get_name(), to_integer(get_id()),
                 led_term_);
    logged_membership_ = log.get_membership();
    leader_ = std::make_unique<ChannelLeader>(lease_context_, driver_, replica_context_.clocks,
                                              std::move(rebuild_->get_state()), handlers_.request_flush);
    rebuild_ = nullptr;
    if (const ChannelEntry* entry = directory_.find_channel(get_id())) leader_->follow_entry(*entry);
    handlers_.on_leadership();
  }
}

void HostedChannel::handle_tick() {
  driver_.handle_tick();
  follow_role();
  replica_reporter_.handle_tick(replica_, directory_, replica_context_.runtime.get_observed_time());
  if (leader_ == nullptr) return;
  log_membership_change();
  leader_->get_leases().handle_tick(replica_.get_commit_index());
  leader_->get_input().handle_tick();
  leader_->retain_frames();
  leader_->check_ring();
  if (is_stopping_) leader_->get_input().end_stream();
  report_to_coordinator();
}

HostedChannel::FlushResult HostedChannel::flush() {
  FlushResult result;
  if (!replica_.has_live_leader()) driver_.run_step([this] { replica_.count_votes(); });
  // The recovery leader's own answer can complete the adoption.
  if (replica_.is_taking_over()) driver_.flush();
  if (const Takeover::Adoption* adoption = replica_.find_adoption()) continue_adoption(*adoption);
  if (leader_ == nullptr && replica_.is_leader()) continue_rebuild();
  if (leader_ != nullptr)
    result.is_throttled = !leader_->process_input(!replica_context_.store.is_congested());
  result.ticket = driver_.flush();
  if (replica_.is_leader()) result.batch_time = replica_.get_leadership().get_commit_deadline();
  if (leader_ != nullptr) {
    result.batch_time = std::min(result.batch_time, leader_->get_lease_table().get_batch_time());
    leader_->publish_committed();
    if (leader_->get_outputs().has_early_subscriber(replica_context_.runtime.now()))
      result.ticket = driver_.get_log().get_last_ticket();
    if (!report_ || !report_->is_started) report_to_coordinator();
  }
  if (replica_.has_live_leader() && !replica_.is_recovering()) {
    // An overloaded merger cannot afford to tick its suspended and ended channels as often.
    const bool is_idle = leader_ != nullptr && (leader_->is_finished() ||
                                                !leader_->get_state().get_input().suspension_reason.empty());
    result.tick_interval = replica_.is_leader() && !is_idle ? leader_tick_interval : follower_tick_interval;
  }
  return result;
}

void HostedChannel::log_membership_change() {
  const Membership& membership = replica_.get_log().get_membership();
  logged_membership_.placement_version = membership.placement_version;
  if (membership == logged_membership_) return;
  logged_membership_ = membership;
  const auto get_names = std::views::transform([this](NodeId id) {
    const NodeEntry* node = directory_.find_node(id);
    return node != nullptr ? node->name : fmt::format("{:x}", to_integer(id));
  });
  spdlog::info("changed the membership: channel={:?} incarnation={} voters={} outgoing_voters={} learners={}",
               get_name(), to_integer(get_id()), membership.voters | get_names,
               membership.outgoing_voters | get_names, membership.learners | get_names);
}

void HostedChannel::report_to_coordinator() {
  // A leader that has committed nothing may already be deposed.
  if (replica_.get_log().get_entry_term(replica_.get_commit_index()) != led_term_) return;
  ChannelReport report{
      .channel = get_id(),
      .term = led_term_,
      .settled_placement_version = replica_.get_settled_placement_version(),
      .is_started = leader_->get_lease_table().is_started(),
      .exhausted_pool = leader_->get_lease_table().find_exhausted_pool(),
      .is_ended = leader_->is_finished(),
      .complete_voter_count = static_cast<uint8_t>(replica_.get_leadership().count_complete_voters()),
      .lagging_voter = replica_.get_leadership().find_lagging_voter(),
      .backfilling_voters = replica_.get_leadership().list_backfilling_voters(),
      .parameter_result = leader_->get_lease_table().find_parameter_result(),
      .is_takeover_lossless = leader_->get_state().get_takeovers().is_last_lossless,
      .losses = leader_->get_state().get_takeovers().losses};
  leader_->get_input().describe_timeline(report);
  if (report == report_) return;
  report_ = report;
  directory_.report_channel(report);
}

}  // namespace tracksplit
