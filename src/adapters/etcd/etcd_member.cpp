#include "adapters/etcd/etcd_member.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <thread>

#include "adapters/etcd/child_process.h"
#include "adapters/etcd/etcd_client.h"
#include "adapters/etcd/member_disk.h"
#include "adapters/etcd/start_rule.h"
#include "adapters/links/status_query.h"
#include "base/net/event_loop.h"

namespace tracksplit {

NLOHMANN_JSON_SERIALIZE_ENUM(MemberPhase, {{MemberPhase::waiting, "waiting"},
                                           {MemberPhase::joining, "joining"},
                                           {MemberPhase::voting, "voting"},
                                           {MemberPhase::bootstrapping, "founding"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberStatus, name, phase, position, has_failed,
                                                is_membership_unconfirmed, client_address)

namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr Duration retry_interval = 25ms;
constexpr Duration supervision_interval = 250ms;
constexpr Duration query_timeout = 300ms;
constexpr Duration membership_timeout = 2s;
/// A voter that has had no quorum for this long checks whether enough disks remain for one.
constexpr Duration quorum_timeout = 2s;
/// Members that all answer and have had no quorum for this long are taken to disagree on the membership.
constexpr Duration stall_timeout = 5s;
/// A learner that is not promoted in this time starts over. etcd allows one learner at a time, so a member
/// that cannot become one for twice as long removes the learner of a coordinator that died while joining.
constexpr Duration promotion_timeout = 5s;
constexpr Duration waiting_warning_interval = 10s;
constexpr int max_failure_count = 3;
constexpr uintmax_t max_log_size = uintmax_t{16} << 20;

struct PeerSurvey {
  std::vector<MemberStatus> peers;
  std::vector<std::string> unreachable_addresses;
};

EventLoopOptions make_loop_options(const std::optional<TlsFiles>& tls) {
  return {.tls = tls ? std::make_shared<TlsContext>(TlsUsage::peer, *tls) : nullptr};
}

}  // namespace

class EtcdMember::Supervisor {
 public:
  explicit Supervisor(EtcdMemberOptions options)
      : options_(std::move(options)),
        program_(find_program(options_.program)),
        disk_(options_.directory / "etcd"),
        log_path_(options_.directory / "etcd.log"),
        peer_url_(make_url(options_.node.get_advertised_address(options_.peer_listen_address))),
        status_{.name = options_.node.name,
                .client_address = options_.node.get_advertised_address(options_.client_listen_address)},
        loop_(make_loop_options(options_.tls)),
        local_client_(options_.client_listen_address, options_.tls) {
    for (const std::string* address : {&options_.client_listen_address, &options_.peer_listen_address}) {
      if (address->ends_with(":0"))
        throw std::invalid_argument("an etcd address needs a fixed port: " + *address);
    }
    publish_phase(MemberPhase::waiting);
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
  }

  MemberStatus get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  std::string make_url(const std::string& address) const {
    return (options_.tls ? "https://" : "http://") + address;
  }

  void run(const std::stop_token& stop_token) {
    stop_token_ = stop_token;
    auto warning_time = Clock::now() + waiting_warning_interval;
    while (sleep_for(retry_interval)) {
      try {
        const PeerSurvey survey = survey_peers();
        if (start_member(survey)) {
          supervise_voter();
          warning_time = Clock::now() + waiting_warning_interval;
        } else if (Clock::now() >= warning_time) {
          spdlog::warn(
              "the etcd member waits for a quorum of its peers, or for all of them: unreachable=[{}]",
              fmt::join(survey.unreachable_addresses, ", "));
          warning_time = Clock::now() + waiting_warning_interval;
        }
      } catch (const std::exception& error) {
        spdlog::error("cannot run the etcd member: {}", error.what());
        sleep_for(1s);
      }
      stop_etcd();
    }
  }

  /// Returns false if the supervisor is being destroyed.
  bool sleep_for(Duration duration) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, stop_token_, duration, [] { return false; });
    return !stop_token_.stop_requested();
  }

  PeerSurvey survey_peers() {
    PeerSurvey survey;
    std::vector<std::unique_ptr<StatusQuery>> queries;
    size_t pending_count = options_.coordinator_addresses.size();
    queries.reserve(pending_count);
    for (const std::string& address : options_.coordinator_addresses) {
      queries.push_back(query_status(loop_, address, {}, query_timeout, [&](const StatusResult& result) {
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
    return survey;
  }

  /// Returns whether etcd now runs as a voter.
  bool start_member(const PeerSurvey& survey) {
    for (const MemberStatus& peer : survey.peers) {
      if (peer.phase != MemberPhase::voting && peer.phase != MemberPhase::bootstrapping) continue;
      EtcdClient client(peer.client_address, options_.tls);
      if (!client.check_quorum(query_timeout)) continue;
      if (!blocked_since_) blocked_since_ = Clock::now();
      return is_next_to_join(survey) && join_cluster(client);
    }
    blocked_since_.reset();
    if (!survey.unreachable_addresses.empty()) return false;
    // If no peer can start either, the failure may not be the disk's.
    if (failure_count_ >= max_failure_count && Clock::now() >= exit_time_ + waiting_warning_interval) {
      failure_count_ = 0;
      publish_phase(MemberPhase::waiting);
    }

    const std::string own_cluster = "--initial-cluster=" + options_.node.name + "=" + peer_url_;
    switch (choose_start_action(get_status(), survey.peers)) {
      case StartAction::wait:
        return false;
      case StartAction::bootstrap:
        spdlog::info("no coordinator has metadata; creating a new etcd cluster");
        erase_data();
        disk_.mark_membership_unconfirmed();
        disk_.mark_as_voter();
        start_etcd(MemberPhase::bootstrapping, {own_cluster});
        return true;
      case StartAction::resume:
        spdlog::info("resuming the etcd member on its disk: term={} index={}", status_.position.term,
                     status_.position.index);
        disk_.mark_membership_unconfirmed();
        start_etcd(MemberPhase::voting, {own_cluster, "--initial-cluster-state=existing"});
        return true;
      case StartAction::force_new_cluster:
        spdlog::warn("the etcd disks cannot form a quorum; restarting the cluster from term={} index={}",
                     status_.position.term, status_.position.index);
        disk_.mark_membership_unconfirmed();
        // The flag discards the entries past the stored commit index, which etcd does not sync, so they may
        // include acknowledged writes.
        if (!write_commit_index(disk_.get_path(), status_.position.index))
          spdlog::warn("the etcd log in {} is damaged", disk_.get_path().string());
        start_etcd(MemberPhase::bootstrapping, {own_cluster, "--force-new-cluster"});
        return true;
    }
    return false;
  }

  /// etcd drops a membership change while another is pending, so the members take turns.
  bool is_next_to_join(const PeerSurvey& survey) const {
    return Clock::now() - *blocked_since_ >= membership_timeout ||
           std::ranges::none_of(survey.peers, [this](const MemberStatus& peer) {
             return peer.phase == MemberPhase::joining ||
                    (peer.phase == MemberPhase::waiting && peer.name < options_.node.name);
           });
  }

  bool is_own_member(const json& member) const {
    return member.value("name", "") == options_.node.name || member.at("peerURLs").at(0) == peer_url_;
  }

  bool is_responding(const json& member) const {
    if (!member.contains("clientURLs")) return true;
    const auto url = member["clientURLs"].at(0).get<std::string>();
    return EtcdClient(url.substr(url.rfind('/') + 1), options_.tls).check_quorum(membership_timeout);
  }

  /// Replaces this coordinator's member by a new learner, and promotes that once it has caught up.
  bool join_cluster(EtcdClient& cluster) {
    const bool may_remove_learners = Clock::now() - *blocked_since_ >= 2 * promotion_timeout;
    const auto listed = cluster.call("/v3/cluster/member/list", json::object(), query_timeout);
    if (!listed) return false;
    const json& current = listed->at("members");
    // A coordinator with a new name replaces one that is gone, which would otherwise raise the quorum.
    const bool is_replacement =
        current.size() >= 3 && std::none_of(current.begin(), current.end(),
                                            [this](const json& member) { return is_own_member(member); });
    erase_data();
    for (const json& member : current) {
      const bool is_obsolete =
          member.value("isLearner", false) ? may_remove_learners : is_replacement && !is_responding(member);
      if (!is_own_member(member) && !is_obsolete) continue;
      if (!cluster.call("/v3/cluster/member/remove", {{"ID", member.at("ID")}}, membership_timeout))
        return false;
    }
    const auto added =
        cluster.call("/v3/cluster/member/add", {{"peerURLs", json::array({peer_url_})}, {"isLearner", true}},
                     membership_timeout);
    if (!added) return false;
    blocked_since_.reset();

    const json& own_id = added->at("member").at("ID");
    std::vector<std::string> members;
    for (const json& member : added->at("members")) {
      // etcd matches the other members by URL, so their ids serve as names.
      const std::string name =
          member.at("ID") == own_id ? options_.node.name : member.at("ID").get<std::string>();
      members.push_back(name + "=" + member.at("peerURLs").at(0).get<std::string>());
    }
    start_etcd(MemberPhase::joining, {fmt::format("--initial-cluster={}", fmt::join(members, ",")),
                                      "--initial-cluster-state=existing"});
    if (!wait_for_promotion(cluster, own_id)) return false;
    disk_.mark_as_voter();
    publish_phase(MemberPhase::voting);
    spdlog::info("the etcd member has caught up as a learner and now votes");
    return true;
  }

  bool wait_for_promotion(EtcdClient& cluster, const json& member_id) {
    const auto deadline = Clock::now() + promotion_timeout;
    while (Clock::now() < deadline && process_->is_running() && sleep_for(retry_interval)) {
      if (cluster.call("/v3/cluster/member/promote", {{"ID", member_id}}, membership_timeout)) return true;
      // A promotion whose reply was lost has taken effect.
      if (cluster.get_last_error().find("can only promote a learner member\"") != std::string::npos)
        return true;
    }
    if (!stop_token_.stop_requested()) {
      spdlog::warn("the etcd learner was not promoted: {}; see {}", cluster.get_last_error(),
                   log_path_.string());
      sleep_for(supervision_interval);
    }
    return false;
  }

  /// Returns when etcd has exited or must stop.
  void supervise_voter() {
    auto quorum_time = Clock::now();
    auto stall_start_time = quorum_time;
    // A founder needs no peer for its first quorum, so stopping it would only repeat a slow start.
    bool may_stop = status_.phase != MemberPhase::bootstrapping;
    while (sleep_for(supervision_interval)) {
      if (!process_->is_running()) {
        spdlog::error("etcd exited; see {}", log_path_.string());
        ++failure_count_;
        exit_time_ = Clock::now();
        return;
      }
      std::error_code ignored;
      if (std::filesystem::file_size(log_path_, ignored) > max_log_size) {
        std::filesystem::resize_file(log_path_, 0, ignored);
      }
      if (local_client_.check_quorum(query_timeout)) {
        stall_start_time = quorum_time = Clock::now();
        may_stop = true;
        failure_count_ = 0;
        if (status_.is_membership_unconfirmed) confirm_membership();
      } else if (may_stop && Clock::now() - quorum_time >= quorum_timeout) {
        const PeerSurvey survey = survey_peers();
        if (!survey.unreachable_addresses.empty()) {
          stall_start_time = Clock::now();
          continue;
        }
        // The second check excludes a cluster that is merely slow, and whose other members are about to join.
        if (should_stop_member(get_status(), survey.peers,
                               Clock::now() - stall_start_time >= stall_timeout) &&
            !local_client_.check_quorum(membership_timeout)) {
          return disk_.mark_membership_unconfirmed();
        }
      }
    }
  }

  /// Confirms the membership once it no longer lets this member lead alone.
  void confirm_membership() {
    const auto listed = local_client_.call("/v3/cluster/member/list", json::object(), query_timeout);
    if (!listed) return;
    const json& members = listed->at("members");
    const auto voter_count = std::count_if(
        members.begin(), members.end(), [](const json& member) { return !member.value("isLearner", false); });
    if (voter_count < 2 && options_.coordinator_addresses.size() > 1) return;
    // A restart applies the membership only up to the stored commit index, which the next entry syncs.
    if (!local_client_.call("/v3/kv/put", {{"key", absl::Base64Escape("sync")}}, membership_timeout)) return;
    disk_.confirm_membership();
    publish_phase(MemberPhase::voting);
  }

  void start_etcd(MemberPhase phase, const std::vector<std::string>& cluster_arguments) {
    std::vector<std::string> arguments{
        program_, "--name=" + options_.node.name, "--data-dir=" + disk_.get_path().string(),
        "--listen-client-urls=" + make_url(options_.client_listen_address),
        "--advertise-client-urls=" + make_url(status_.client_address),
        "--listen-peer-urls=" + make_url(options_.peer_listen_address),
        "--initial-advertise-peer-urls=" + peer_url_, "--heartbeat-interval=50", "--election-timeout=300",
        "--pre-vote",
        // The check refuses any change until all members have been up for 5 s.
        "--strict-reconfig-check=false", "--auto-compaction-mode=revision",
        "--auto-compaction-retention=1000", "--snapshot-count=5000", "--max-txn-ops=1024",
        "--max-request-bytes=10485760", "--logger=zap", "--log-level=warn"};
    arguments.insert(arguments.end(), cluster_arguments.begin(), cluster_arguments.end());
    if (options_.tls) {
      for (const std::string prefix : {"--", "--peer-"}) {
        arguments.insert(arguments.end(), {prefix + "client-cert-auth",
                                           prefix + "trusted-ca-file=" + options_.tls->authority.string(),
                                           prefix + "cert-file=" + options_.tls->certificate.string(),
                                           prefix + "key-file=" + options_.tls->key.string()});
      }
    }
    process_.emplace(arguments, log_path_);
    publish_phase(phase);
  }

  void stop_etcd() {
    if (!process_) return;
    process_.reset();
    publish_phase(MemberPhase::waiting);
  }

  void publish_phase(MemberPhase phase) {
    const LogPosition position = phase == MemberPhase::waiting ? disk_.read_voter_position() : LogPosition{};
    const bool is_membership_unconfirmed = disk_.is_membership_unconfirmed();
    const std::lock_guard lock(mutex_);
    status_.phase = phase;
    status_.position = position;
    status_.is_membership_unconfirmed = is_membership_unconfirmed;
    status_.has_failed = failure_count_ >= max_failure_count;
  }

  void erase_data() {
    disk_.erase();
    failure_count_ = 0;
    publish_phase(MemberPhase::waiting);
  }

  const EtcdMemberOptions options_;
  const std::string program_;
  const MemberDisk disk_;
  const std::filesystem::path log_path_;
  const std::string peer_url_;

  mutable std::mutex mutex_;
  /// Written only by the supervisor's thread, under `mutex_`.
  MemberStatus status_;

  EventLoop loop_;
  EtcdClient local_client_;
  std::optional<ChildProcess> process_;
  std::stop_token stop_token_;
  /// Exits of etcd since it last had a quorum.
  int failure_count_ = 0;
  Clock::time_point exit_time_;
  std::optional<Clock::time_point> blocked_since_;
  std::jthread thread_;
};

EtcdMember::EtcdMember(EtcdMemberOptions options)
    : supervisor_(std::make_unique<Supervisor>(std::move(options))) {}

EtcdMember::~EtcdMember() = default;

std::string EtcdMember::get_status() const { return json(supervisor_->get_status()).dump(); }

}  // namespace tracksplit
