#pragma once

#include "protocol/peer/activity_messages.h"
#include "roles/coordinator/monitoring/drift_detector.h"

namespace tracksplit {

/// The worst for viewers first.
enum class ChannelProblem : uint8_t {
  no_quorum,
  stalled,
  suspended,
  no_input,
  no_edge,
  falling_behind,
  no_picture,
  no_audio,
  fallback,
  lagging,
  under_replicated,
};

/// As the API, the metrics and the stored events name them.
inline constexpr std::array channel_problem_names{
    "no_quorum",  "stalled",  "suspended", "no_input", "no_edge",         "falling_behind",
    "no_picture", "no_audio", "fallback",  "lagging",  "under_replicated"};

inline const char* get_problem_name(ChannelProblem problem) {
  return channel_problem_names.at(to_integer(problem));
}

/// What the coordinator knows of the mergers of one channel.
struct ReplicaHealth {
  /// The names of those that it cannot reach, and of those whose disk takes no entries.
  std::vector<std::string> unreachable_mergers;
  std::vector<std::string> congested_mergers;
  /// A majority is reachable; a majority also takes entries.
  bool has_quorum = true;
  bool can_commit = true;
  bool is_under_replicated = false;
};

/// Judges one live incarnation, first by whether its output advances in real time. It outlasts the channel's
/// leaders, so that repeated elections cannot hide a stall. It performs no I/O.
class ChannelHealth {
 public:
  /// `unit_interval` is the longest of the channel's sources.
  ChannelHealth(Duration unit_interval, Instant now)
      : unit_interval_(unit_interval), report_time_(now), input_time_(now), progress_time_(now) {}

  void add_report(const OutputActivity& output, Instant now);
  void add_report(PublisherActivity publisher, NodeId ingest, Instant now);
  void set_replicas(ReplicaHealth replicas, Instant now);
  void set_has_edge(bool has_edge) { has_edge_ = has_edge; }
  /// Forgets a publisher that is no longer reported, and recomputes the problems.
  void update_problems(Instant now);

  /// The worst first.
  const std::vector<ChannelProblem>& get_problems() const { return problems_; }
  bool is_output_advancing() const {
    return output_age_ && (problems_.empty() || problems_.front() > ChannelProblem::no_input);
  }
  /// Returns one sentence with the cause of a current problem.
  std::string explain_problem(ChannelProblem problem, const ChannelConfig& config) const;

  /// Whether a delay of this length still holds back the last reported input.
  bool is_input_delayed(Duration delay, Instant now) const {
    return output_time_ && now - input_time_ < delay;
  }
  /// Zero while three replicas run.
  Duration get_under_replication_time(Instant now) const {
    return now - under_replication_start_.value_or(now);
  }

  /// Null unless a leader has reported lately.
  const OutputActivity* get_output() const { return is_reported_ ? &output_ : nullptr; }
  /// As last reported, because viewers stay connected without a leader; empty before the first report.
  std::optional<uint32_t> get_viewer_count() const { return viewer_count_; }
  const std::optional<PublisherActivity>& get_publisher() const { return publisher_; }
  NodeId get_ingest() const { return publisher_ ? ingest_ : NodeId::none; }
  /// The time since the output last advanced, as of the last update; empty before it has.
  std::optional<Duration> get_output_age() const { return output_age_; }

 private:
  /// Returns why the output does not advance, or nothing if it does.
  std::optional<ChannelProblem> detect_outage(Instant now);
  /// The publisher's units wait for the cluster.
  bool has_backlog() const;
  Duration get_lost_time() const;
  std::string describe_outage(Duration playout_delay) const;
  std::string explain_stall() const;
  std::string explain_missing_picture() const;

  Duration unit_interval_;
  ReplicaHealth replicas_;
  std::optional<Instant> under_replication_start_;
  bool has_edge_ = true;
  OutputActivity output_;
  bool is_reported_ = false;
  std::optional<uint32_t> viewer_count_;
  /// Each starts at the construction time.
  Instant report_time_;
  Instant input_time_;
  /// When the output last advanced, or last had no input.
  Instant progress_time_;
  std::optional<Instant> output_time_;
  std::optional<Duration> output_age_;
  /// The detectors notice a loss of 5% within 10 s, and of 0.7% within 75 s.
  std::array<DriftDetector, 2> drift_detectors_{DriftDetector(2s), DriftDetector(15s)};
  std::optional<PublisherActivity> publisher_;
  NodeId ingest_ = NodeId::none;
  Instant publisher_report_time_;
  std::vector<ChannelProblem> problems_;
};

}  // namespace tracksplit
