#include "roles/coordinator/metadata/leader_election.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/control_link.h"

namespace tracksplit {
namespace {

constexpr Duration poll_interval = control_timing.heartbeat_interval / 4;
constexpr Duration renewal_interval = control_timing.heartbeat_interval;
/// A standby takes over once the record has not changed for takeover_timeout, and the store has answered for
/// min_reachable_time, so that a store outage alone does not depose the leader.
constexpr Duration takeover_timeout = coordinator_takeover_timeout;
constexpr Duration min_reachable_time = takeover_timeout / 2;
/// A standby redirects nodes only to a leader that has renewed the record this recently.
constexpr Duration redirect_timeout = 2 * renewal_interval;
/// A coordinator whose store has not answered for this long sends its nodes to the other coordinators.
constexpr Duration store_timeout = 10 * renewal_interval;

std::string get_holder_address(const LeaderRecord& record) {
  return record.value.substr(0, record.value.find(' '));
}

}  // namespace

LeaderElection::LeaderElection(Runtime& runtime, MetadataStore& store, std::string address, Handlers handlers)
    : runtime_(runtime),
      store_(store),
      address_(std::move(address)),
      handlers_(std::move(handlers)),
      timer_(runtime.create_timer([this] { start_request(); })) {
  timer_->start_at(runtime_.now());
}

template <class Handler>
auto LeaderElection::guard_handler(Handler handler) {
  return lifetime_.guard_callback([this, handler](const auto& result) {
    if (result) {
      last_answer_time_ = runtime_.get_observed_time();
      if (!reachable_since_) reachable_since_ = last_answer_time_;
    } else {
      reachable_since_.reset();
    }
    handler(result);
  });
}

void LeaderElection::request_commit() {
  if (phase_ == Phase::leading && !is_commit_requested_) request_renewal();
}

void LeaderElection::resign_leadership(std::function<void()> on_resigned) {
  is_resigning_ = true;
  on_resigned_ = std::move(on_resigned);
  if (!is_request_in_flight_) timer_->start_at(runtime_.now());
}

std::string LeaderElection::get_live_leader_address() const {
  const std::string holder = get_holder_address(record_);
  const bool is_live = runtime_.get_observed_time() - record_change_time_ < redirect_timeout;
  return is_live && holder != address_ ? holder : "";
}

bool LeaderElection::is_store_reachable() const {
  return last_answer_time_ && runtime_.get_observed_time() - *last_answer_time_ < store_timeout;
}

void LeaderElection::start_request() {
  is_request_in_flight_ = true;
  if (is_resigning_) {
    complete_resignation();
  } else if (phase_ != Phase::standby) {
    if (loaded_contents_) start_leading();
    is_commit_requested_ = false;
    transaction_ = {record_.revision, make_leader_value(), {}, record_.value};
    if (phase_ == Phase::leading) transaction_.writes = handlers_.take_writes();
    send_transaction();
  } else {
    store_.read_leader(guard_handler([this](const auto& record) { handle_observation(record); }));
  }
}

void LeaderElection::finish_request(Duration next_delay) {
  is_request_in_flight_ = false;
  timer_->start_at(runtime_.now() + (is_commit_requested_ || is_resigning_ ? 0us : next_delay));
}

void LeaderElection::handle_observation(const std::optional<LeaderRecord>& record) {
  const Instant now = runtime_.get_observed_time();
  if (record && record->revision != record_.revision) {
    record_ = *record;
    record_change_time_ = now;
  }
  handlers_.on_observed();
  if (!record || is_resigning_) return finish_request(poll_interval);
  const bool is_unowned = record_.value.empty() || get_holder_address(record_) == address_;
  const bool is_expired =
      now - record_change_time_ >= takeover_timeout && now - *reachable_since_ >= min_reachable_time;
  is_unowned || is_expired ? acquire_leadership() : finish_request(poll_interval);
}

void LeaderElection::acquire_leadership() {
  transaction_ = {record_.revision, make_leader_value(), {}};
  store_.commit(transaction_, guard_handler([this](const std::optional<LeaderRecord>& record) {
                  if (!record || record->value != transaction_.leader_value) return finish_request(0us);
                  record_ = *record;
                  phase_ = Phase::loading;
                  load_contents();
                  finish_request(renewal_interval);
                }));
}

// Only the record's holder writes entries, so they stay as they were read while every renewal succeeds.
void LeaderElection::load_contents() {
  store_.read_contents(
      lifetime_.guard_callback([this, tenure = tenure_count_](std::optional<StoreContents> contents) {
        if (tenure != tenure_count_) return;
        if (!contents) return load_contents();
        loaded_contents_ = std::move(contents);
        request_renewal();
      }));
}

void LeaderElection::request_renewal() {
  is_commit_requested_ = true;
  if (!is_request_in_flight_) timer_->start_at(runtime_.now());
}

void LeaderElection::start_leading() {
  const StoreContents contents = *std::exchange(loaded_contents_, std::nullopt);
  phase_ = Phase::leading;
  spdlog::info("elected as the active coordinator: entry_count={}", contents.entries.size());
  handlers_.on_elected(contents.entries);
}

void LeaderElection::send_transaction() {
  store_.commit(transaction_, guard_handler([this](const auto& record) { handle_commit(record); }));
}

void LeaderElection::handle_commit(const std::optional<LeaderRecord>& record) {
  if (!record) {
    // Resending is safe: at most one copy matches the revision, and either reports the same leader value.
    if (is_store_reachable()) return send_transaction();
    step_down("the metadata store does not answer");
  } else if (record->value == transaction_.leader_value) {
    record_ = *record;
    if (phase_ == Phase::leading) handlers_.on_committed();
  } else {
    step_down("another coordinator holds the leader record");
  }
  finish_request(phase_ != Phase::standby ? renewal_interval : 0us);
}

void LeaderElection::step_down(std::string_view reason) {
  spdlog::warn("no longer the active coordinator: {}", reason);
  phase_ = Phase::standby;
  is_commit_requested_ = false;
  loaded_contents_.reset();
  ++tenure_count_;
  handlers_.on_leadership_lost();
}

void LeaderElection::complete_resignation() {
  if (phase_ == Phase::standby) return on_resigned_();
  step_down("draining");
  store_.commit({record_.revision, "", {}, record_.value},
                guard_handler([this](const auto&) { on_resigned_(); }));
}

std::string LeaderElection::make_leader_value() {
  return fmt::format("{} {:016x}", address_, runtime_.generate_random());
}

}  // namespace tracksplit
