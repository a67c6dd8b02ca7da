#include "adapters/etcd/etcd_member.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <thread>

#include "adapters/etcd/etcd_metadata.h"
#include "adapters/etcd/etcd_program.h"
#include "adapters/etcd/log_position.h"
#include "adapters/etcd/member_disk.h"
#include "adapters/etcd/start_rule.h"
#include "adapters/links/status_query.h"
#include "base/core/retry_policy.h"
#include "base/net/event_loop.h"

namespace tracksplit {

NLOHMANN_JSON_SERIALIZE_ENUM(MemberPhase, {{MemberPhase::waiting, "waiting"},
                                           {MemberPhase::joining, "joining"},
                                           {MemberPhase::voting, "voting"},
                                           {MemberPhase::bootstrapping, "bootstrapping"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberStatus, name, phase, disk_revision, is_disk_damaged,
                                                is_serving, client_address, failed_attempt_count, disk_term)

namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr Duration retry_interval = 25ms;
constexpr Duration supervision_interval = 250ms;
constexpr Duration query_timeout = 300ms;
constexpr Duration membership_timeout = 2s;
/// Bounds an election, and a learner's catch-up.
constexpr Duration stall_timeout = 5s;
constexpr int max_timeout_doubling_count = 5;
constexpr Duration waiting_warning_interval = 10s;
/// Between the checks of a serving member's quorum and alarms.
constexpr Duration health_check_interval = 1s;
constexpr int max_read_attempt_count = 3;

struct PeerSurvey {
  std::vector<MemberStatus> peers;
  std::vector<std::string> unreachable_addresses;
};

/// The metadata of the most current data directory.
struct DiskContents {
  std::filesystem::path directory;
  StoreContents contents;
};

/// Unwinds the supervisor's thread when the member is destroyed.
struct StopRequest {};

EventLoopOptions make_loop_options(const std::optional<TlsFiles>& tls) {
  return {.tls = tls ? std::make_shared<TlsContext>(TlsUsage::peer, *tls) : nullptr};
}

}  // namespace

class EtcdMember::Supervisor {
 public:
  explicit Supervisor(EtcdMemberOptions options)
      : options_(std::move(options)),
        etcd_(options_),
        disk_(options_.directory),
        status_{.name = options_.node.name,
                .client_address = options_.node.get_advertised_address(options_.client_listen_address)},
        loop_(make_loop_options(options_.node_tls)) {
    for (const std::string* address : {&options_.client_listen_address, &options_.peer_listen_address}) {
      if (address->ends_with(":0"))
        throw std::invalid_argument("an etcd address needs a fixed port: " + *address);
    }
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      stop_token_ = stop_token;
      try {
        supervise_member();
      } catch (const StopRequest&) {
        etcd_.stop_process();
      }
    });
  }

  MemberStatus get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  [[noreturn]] void supervise_member() {
    auto warning_time = Clock::now() + waiting_warning_interval;
    while (true) {
      try {
        const PeerSurvey survey = survey_peers();
        if (start_voter(survey)) {
          supervise_voter();
          warning_time = Clock::now() + waiting_warning_interval;
        } else if (Clock::now() >= warning_time) {
          spdlog::warn(
              "the etcd member waits for a quorum of its peers, or for all of them: unreachable=[{}] "
              "unreadable_disks=[{}]",
              fmt::join(survey.unreachable_addresses, ", "), fmt::join(list_unreadable_disks(survey), ", "));
          warning_time = Clock::now() + waiting_warning_interval;
          // The cause may have been temporary, such as a full disk.
          if (status_.is_disk_damaged) set_disk_revision(MemberStatus::unknown_revision, false);
        }
      } catch (const std::exception& error) {
        spdlog::warn("cannot start the etcd member; retrying: cause={:?} log={}",
                     std::string_view(error.what()), etcd_.get_log_path().string());
        count_failed_attempt();
        sleep_for(supervision_interval);
      }
      etcd_.stop_process();
      set_phase(MemberPhase::waiting);
      sleep_for(retry_interval);
    }
  }

  std::vector<std::string> list_unreadable_disks(const PeerSurvey& survey) const {
    std::vector<std::string> names;
    if (status_.is_disk_damaged) names.push_back(status_.name);
    for (const MemberStatus& peer : survey.peers) {
      if (peer.is_disk_damaged) names.push_back(peer.name);
    }
    return names;
  }

  /// Timeouts double with each failed attempt, so that a slow machine does not repeat the same attempt
  /// forever.
  Duration scale_timeout(Duration timeout) const {
    return timeout * (1 << std::min(status_.failed_attempt_count, max_timeout_doubling_count));
  }

  /// Throws StopRequest.
  void sleep_for(Duration duration) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, stop_token_, duration, [] { return false; });
    if (stop_token_.stop_requested()) throw StopRequest{};
  }

  /// Repeats `request` while it throws EtcdError, etcd runs and `deadline` has not passed.
  template <class Request>
  auto retry_request(Clock::time_point deadline, Request request) {
    for (;; sleep_for(retry_interval)) {
      try {
        return request();
      } catch (const EtcdError&) {
        if (!etcd_.is_running()) throw std::runtime_error("etcd has exited: " + etcd_.read_last_log_line());
        if (Clock::now() >= deadline) throw;
      }
    }
  }

  EtcdEndpoint make_endpoint(const std::string& address) const { return {address, options_.tls}; }

  PeerSurvey survey_peers() {
    PeerSurvey survey;
    std::vector<std::unique_ptr<StatusQuery>> queries;
    size_t pending_count = options_.coordinator_addresses.size();
    queries.reserve(pending_count);
    const Instant deadline = survey_policy_.get_attempt_deadline(loop_.now());
    for (const std::string& address : options_.coordinator_addresses) {
      queries.push_back(
          query_status(loop_, address, {}, deadline - loop_.now(), [&](const StatusResult& result) {
            try {
              const auto member = json::parse(result.json.value()).at("store").get<MemberStatus>();
              if (member.name != options_.node.name) survey.peers.push_back(member);
            } catch (const std::exception&) {
              survey.unreachable_addresses.push_back(address);
            }
            if (--pending_count == 0) loop_.stop();
          }));
    }
    if (pending_count != 0) loop_.run();
    // Without a voter, nothing proceeds until all answer, and a peer may be busy with the nodes' handshakes.
    if (std::ranges::count(survey.peers, MemberPhase::voting, &MemberStatus::phase) != 0) {
      survey_policy_.record_success();
    } else if (loop_.now() >= deadline) {
      survey_policy_.record_timeout();
    }
    return survey;
  }

  /// Returns whether etcd now runs as a voter.
  bool start_voter(const PeerSurvey& survey) {
    for (const MemberStatus& peer : survey.peers) {
      const EtcdEndpoint endpoint = make_endpoint(peer.client_address);
      if (peer.phase != MemberPhase::voting || !EtcdMetadata(endpoint).has_quorum(query_timeout)) continue;
      return try_join_cluster(peer, survey);
    }
    join_start_time_.reset();
    const StartAction action = choose_action(survey);
    if (action == StartAction::read_disk) read_disk();
    if (action != StartAction::bootstrap) return false;
    // Two members must not both bootstrap:
    // 1. This member surveys its peers and finds its own revision the highest.
    // 2. A peer's disk changes, and that peer reaches the same conclusion.
    // Each therefore announces its phase and then surveys again, so at least one of them sees the other.
    set_phase(MemberPhase::bootstrapping);
    if (choose_action(survey_peers()) != StartAction::bootstrap) return false;
    bootstrap_cluster();
    return true;
  }

  StartAction choose_action(const PeerSurvey& survey) const {
    return survey.unreachable_addresses.empty() ? choose_start_action(status_, survey.peers)
                                                : StartAction::wait;
  }

  void read_disk() {
    disk_contents_ = {disk_.get_previous_path()};
    bool is_damaged = false;
    for (const auto& directory : {disk_.get_previous_path(), disk_.get_current_path()}) {
      if (!std::filesystem::exists(directory)) continue;
      std::optional<StoreContents> contents = read_directory(directory, false);
      if (contents && is_of_first_generation(contents->leader) && MemberDisk::is_voter_directory(directory))
        contents = read_directory(directory, true);
      if (!contents && MemberDisk::is_voter_directory(directory)) {
        // The previous directory is older than this one, and must not stand for it.
        is_damaged = true;
        disk_contents_ = {disk_.get_previous_path()};
      }
      if (contents && contents->leader.revision > disk_contents_.contents.leader.revision)
        disk_contents_ = {directory, std::move(*contents)};
    }
    etcd_.stop_process();
    std::filesystem::remove_all(disk_.get_copy_path());
    const int64_t revision = disk_contents_.contents.leader.revision;
    const bool has_term = is_of_first_generation(disk_contents_.contents.leader) &&
                          MemberDisk::is_voter_directory(disk_contents_.directory);
    set_disk_revision(revision, is_damaged && revision == 0,
                      has_term ? read_log_position(disk_contents_.directory).term : 0);
  }

  /// Returns nothing if etcd cannot open `directory`.
  std::optional<StoreContents> read_directory(const std::filesystem::path& directory,
                                              bool commits_whole_log) {
    // Only a voter's data gets further attempts, because it must not be skipped for opening slowly. A
    // learner's may never open, because a learner cannot elect itself.
    const bool is_voter = MemberDisk::is_voter_directory(directory);
    for (int attempt = 0; attempt < (is_voter ? max_read_attempt_count : 1); ++attempt) {
      try {
        EtcdMetadata reader(etcd_.start_reader(directory, disk_.get_copy_path(), commits_whole_log));
        return retry_request(is_voter ? Clock::time_point::max() : Clock::now() + stall_timeout, [&] {
          reader.read_leader(query_timeout);
          return reader.read_contents();
        });
      } catch (const std::exception& error) {
        spdlog::warn("cannot read the etcd data: directory={} cause={:?} log={}", directory.string(),
                     std::string_view(error.what()), etcd_.get_log_path().string());
        sleep_for(supervision_interval);
      }
    }
    return std::nullopt;
  }

  void bootstrap_cluster() {
    const DiskContents source = std::exchange(disk_contents_, {});
    spdlog::info("bootstrapping an etcd cluster from the most current disk: revision={} entry_count={}",
                 source.contents.leader.revision, source.contents.entries.size());
    start_new_directory(source.directory);
    etcd_.start_new_cluster(disk_.get_current_path(), loop_.generate_random());
    EtcdMetadata metadata(make_endpoint(options_.client_listen_address));
    retry_request(Clock::time_point::max(), [&] { metadata.read_leader(query_timeout); });
    metadata.restore_contents(source.contents);
  }

  /// Replaces this coordinator's member by a new learner, and promotes that once it has caught up. Returns
  /// false if another member joins first.
  bool try_join_cluster(const MemberStatus& voter, const PeerSurvey& survey) {
    const bool is_peer_joining = has_joining_member(survey.peers);
    if (!join_start_time_ || is_peer_joining) join_start_time_ = Clock::now();
    // The next member may be unable to reach a voter, so its precedence expires.
    if (is_peer_joining ||
        (!is_next_to_join(status_, survey.peers) && Clock::now() - *join_start_time_ < membership_timeout))
      return false;
    // As with a bootstrap, at least one of two members sees the other's phase. So neither removes the
    // other's learner.
    set_phase(MemberPhase::joining);
    const PeerSurvey second_survey = survey_peers();
    if (has_joining_member(second_survey.peers)) {
      join_start_time_.reset();
      return false;
    }
    EtcdMembership cluster(make_endpoint(voter.client_address), scale_timeout(membership_timeout));
    if (!remove_obsolete_members(cluster, second_survey)) return false;
    const std::vector<MemberEntry> members = cluster.add_learner(etcd_.get_peer_url());
    join_start_time_.reset();
    const std::filesystem::path current = disk_.get_current_path();
    start_new_directory(MemberDisk::is_voter_directory(current) ? current : disk_.get_previous_path());
    etcd_.start_learner(current, members);
    retry_request(Clock::now() + scale_timeout(stall_timeout), [&] {
      for (const MemberStatus& peer : survey_peers().peers) {
        if (peer.name == voter.name && peer.phase != MemberPhase::voting)
          throw std::runtime_error(fmt::format("the member {:?} has stopped voting", voter.name));
      }
      cluster.promote_learner(members.front().id);
    });
    spdlog::info("the etcd member has caught up as a learner and now votes: member_count={}", members.size());
    return true;
  }

  /// Returns false, and removes nothing, if a learner may belong to a coordinator that is still joining.
  bool remove_obsolete_members(EtcdMembership& cluster, const PeerSurvey& survey) const {
    const auto is_own_member = [this](const MemberEntry& member) {
      return member.name == options_.node.name || member.peer_url == etcd_.get_peer_url();
    };
    const auto is_foreign_learner = [&](const MemberEntry& member) {
      return member.is_learner && !is_own_member(member);
    };
    const auto is_unreachable = [this](const MemberEntry& member) {
      return !member.client_address.empty() && !EtcdMetadata(make_endpoint(member.client_address))
                                                    .has_quorum(scale_timeout(membership_timeout));
    };
    const std::vector<MemberEntry> members = cluster.list_members();
    if (std::ranges::any_of(members, is_foreign_learner) && !survey.unreachable_addresses.empty() &&
        Clock::now() - *join_start_time_ < 2 * stall_timeout)
      return false;
    // A coordinator with a new name replaces one that is gone, which would otherwise raise the quorum.
    const bool is_replacement = members.size() >= 3 && std::ranges::none_of(members, is_own_member);
    for (const MemberEntry& member : members) {
      if (!is_own_member(member) && !member.is_learner && !(is_replacement && is_unreachable(member)))
        continue;
      cluster.remove_member(member.id);
      spdlog::info("removed an obsolete etcd member: name={:?} peer_url={}", member.name, member.peer_url);
    }
    return true;
  }

  /// Returns when etcd has exited or must stop.
  void supervise_voter() {
    set_phase(MemberPhase::voting);
    EtcdMetadata metadata(make_endpoint(options_.client_listen_address));
    auto stall_start_time = Clock::now();
    auto health_check_time = stall_start_time;
    auto alarm_check_time = stall_start_time + health_check_interval;
    for (; etcd_.is_running(); sleep_for(status_.is_serving ? supervision_interval : retry_interval)) {
      etcd_.limit_log_size();
      if (Clock::now() < health_check_time) continue;
      if (metadata.has_quorum(query_timeout)) {
        stall_start_time = Clock::now();
        if (status_.is_serving) health_check_time = stall_start_time + health_check_interval;
        if (stall_start_time >= alarm_check_time) {
          try_clear_space_alarm(metadata);
          alarm_check_time = stall_start_time + health_check_interval;
        }
        if (!status_.is_serving) try_start_serving(metadata);
        continue;
      }
      const PeerSurvey survey = survey_peers();
      if (!survey.unreachable_addresses.empty()) {
        stall_start_time = Clock::now();
        continue;
      }
      // The second check excludes a cluster that is merely slow.
      const bool is_stalled = Clock::now() - stall_start_time >= stall_timeout &&
                              !metadata.has_quorum(scale_timeout(membership_timeout));
      if (!should_stop_member(status_, survey.peers, is_stalled)) continue;
      if (is_stalled) count_failed_attempt();
      return spdlog::warn("stopping the etcd member: too few others run for a quorum");
    }
    spdlog::error("etcd exited; see {}", etcd_.get_log_path().string());
  }

  static void try_clear_space_alarm(EtcdMetadata& metadata) {
    try {
      if (metadata.clear_space_alarm(membership_timeout))
        spdlog::warn("the etcd database had reached its quota, and was compacted");
    } catch (const EtcdError& error) {
      spdlog::debug("cannot check or clear the etcd alarms: cause={:?}", std::string_view(error.what()));
    }
  }

  /// Until a majority has joined, the loss of one disk could lose an acknowledged write.
  void try_start_serving(EtcdMetadata& metadata) {
    const Duration timeout = scale_timeout(membership_timeout);
    try {
      const auto members =
          EtcdMembership(make_endpoint(options_.client_listen_address), timeout).list_members();
      const size_t voter_count = std::ranges::count(members, false, &MemberEntry::is_learner);
      if (voter_count < compute_member_majority(options_.coordinator_addresses.size())) return;
      // The disk can be read alone only if it records this member's promotion as committed.
      metadata.sync_commit_index(timeout);
    } catch (const EtcdError&) {
      return count_failed_attempt();
    }
    disk_.confirm_current_directory();
    const std::lock_guard lock(mutex_);
    status_.is_serving = true;
    status_.failed_attempt_count = 0;
  }

  void count_failed_attempt() {
    const std::lock_guard lock(mutex_);
    ++status_.failed_attempt_count;
  }

  void start_new_directory(const std::filesystem::path& kept_path) {
    set_disk_revision(MemberStatus::unknown_revision, false);
    disk_contents_ = {};
    disk_.start_new_directory(kept_path);
  }

  void set_phase(MemberPhase phase) {
    const std::lock_guard lock(mutex_);
    status_.phase = phase;
    status_.is_serving = false;
  }

  void set_disk_revision(int64_t revision, bool is_damaged, uint64_t term = 0) {
    const std::lock_guard lock(mutex_);
    status_.disk_revision = revision;
    status_.is_disk_damaged = is_damaged;
    status_.disk_term = term;
  }

  const EtcdMemberOptions options_;
  EtcdProgram etcd_;
  const MemberDisk disk_;

  mutable std::mutex mutex_;
  /// Written only by the supervisor's thread, under `mutex_`.
  MemberStatus status_;

  EventLoop loop_;
  std::stop_token stop_token_;
  /// Valid while the status has a disk revision.
  DiskContents disk_contents_;
  /// Since when the others have had a quorum, with no member seen joining.
  std::optional<Clock::time_point> join_start_time_;
  RetryPolicy survey_policy_{{.min_attempt_timeout = query_timeout, .max_attempt_timeout = stall_timeout}};
  std::jthread thread_;
};

EtcdMember::EtcdMember(EtcdMemberOptions options)
    : supervisor_(std::make_unique<Supervisor>(std::move(options))) {}

EtcdMember::~EtcdMember() = default;

std::string EtcdMember::get_status() const { return json(supervisor_->get_status()).dump(); }

bool EtcdMember::is_serving() const { return supervisor_->get_status().is_serving; }

}  // namespace tracksplit
