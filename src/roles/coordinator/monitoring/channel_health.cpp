#include "roles/coordinator/monitoring/channel_health.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

constexpr Duration max_normal_lag = 1s;

std::string format_seconds(Duration duration) {
  return fmt::format("{:.1f} s", std::chrono::duration<double>(duration).count());
}

const char* explain_fallback(FallbackReason reason) {
  if (reason == FallbackReason::no_processor) return "no processor could take it";
  return reason == FallbackReason::stage_error ? "its stage failed" : "its results missed their deadline";
}

}  // namespace

void ChannelHealth::add_report(const OutputActivity& output, Instant now) {
  if (output.term < output_.term) return;
  if (output.input_age) input_time_ = now - *output.input_age;
  if (output.output_age) {
    output_time_ = now - *output.output_age;
    progress_time_ = std::max(progress_time_, *output_time_);
    if (output.output_time != output_.output_time) {
      for (DriftDetector& detector : drift_detectors_) detector.add_sample(*output_time_, output.output_time);
    }
  }
  // What a new leader has not measured yet stays as it was.
  const OutputActivity previous = std::exchange(output_, output);
  const bool has_previous_report = viewer_count_.has_value();
  if (has_previous_report && output.term != previous.term) output_.kbps = previous.kbps;
  if (output.delay == 0us) output_.delay = previous.delay;
  if (output.picture_size == PictureSize{}) output_.picture_size = previous.picture_size;
  if (!output.has_seen_picture && output.picture_fault == PictureFault::none)
    output_.picture_fault = previous.picture_fault;
  if (!output.has_seen_audio) output_.is_audio_missing |= previous.is_audio_missing;
  viewer_count_ = output.viewer_count;
  report_time_ = now;
  is_reported_ = true;
}

void ChannelHealth::add_report(PublisherActivity publisher, NodeId ingest, Instant now) {
  publisher_ = std::move(publisher);
  ingest_ = ingest;
  publisher_report_time_ = now;
}

void ChannelHealth::set_replicas(ReplicaHealth replicas, Instant now) {
  replicas_ = std::move(replicas);
  under_replication_start_ =
      replicas_.is_under_replicated ? std::optional(under_replication_start_.value_or(now)) : std::nullopt;
}

bool ChannelHealth::has_backlog() const { return publisher_ && publisher_->backlog > max_normal_lag; }

std::optional<ChannelProblem> ChannelHealth::detect_outage(Instant now) {
  const ChannelProblem stall = replicas_.has_quorum ? ChannelProblem::stalled : ChannelProblem::no_quorum;
  if (now - report_time_ > max_normal_interruption) return stall;
  if (!output_.suspension_reason.empty()) {
    input_time_ = progress_time_ = now;
    return ChannelProblem::suspended;
  }
  // The ages are those at the time of the report, so a late report is no outage.
  const Duration tolerated_age = max_normal_interruption + unit_interval_;
  const Duration input_age = report_time_ - input_time_;
  const bool may_hold_output = output_.has_bursty_stage && output_.excess_lag <= max_normal_lag &&
                               replicas_.can_commit && !has_backlog();
  // Input that has just begun must first pass the stages.
  const Duration start_delay =
      progress_time_ == output_time_ && !may_hold_output ? 0us : output_.declared_delay;
  const bool is_output_overdue = report_time_ - progress_time_ > tolerated_age + start_delay;
  const bool has_input_stopped =
      input_age > (is_output_overdue ? max_normal_lag + unit_interval_ : tolerated_age);
  if (has_input_stopped && replicas_.can_commit && !has_backlog()) {
    progress_time_ = now;
    return ChannelProblem::no_input;
  }
  if (is_output_overdue) return stall;
  // An uplink that returns delivers a burst, whose backlog is no fault of the cluster.
  const bool is_resuming =
      progress_time_ != output_time_ && std::ranges::count(problems_, ChannelProblem::no_input) != 0;
  return is_resuming ? std::optional(ChannelProblem::no_input) : std::nullopt;
}

void ChannelHealth::update_problems(Instant now) {
  if (now - publisher_report_time_ > max_normal_interruption) publisher_.reset();
  if (now - report_time_ > max_normal_interruption) is_reported_ = false;
  if (output_time_) output_age_ = (is_reported_ ? report_time_ : now) - *output_time_;
  const std::optional<ChannelProblem> outage = detect_outage(now);
  problems_.clear();
  const auto add_problem_if = [&](bool is_present, ChannelProblem problem) {
    if (is_present) problems_.push_back(problem);
  };
  if (outage) problems_.push_back(*outage);
  add_problem_if(!has_edge_, ChannelProblem::no_edge);
  if (!outage) {
    add_problem_if(get_lost_time() > 0us, ChannelProblem::falling_behind);
    add_problem_if(output_.picture_fault != PictureFault::none, ChannelProblem::no_picture);
    add_problem_if(output_.is_audio_missing, ChannelProblem::no_audio);
    add_problem_if(output_.fallback_reason != FallbackReason::none, ChannelProblem::fallback);
    add_problem_if(output_.excess_lag > max_normal_lag + unit_interval_ || has_backlog(),
                   ChannelProblem::lagging);
  }
  add_problem_if(replicas_.is_under_replicated, ChannelProblem::under_replicated);
}

Duration ChannelHealth::get_lost_time() const {
  // A short block may contain only the end of one burst.
  if (output_.has_bursty_stage) return drift_detectors_[1].get_lost_time();
  return std::max(drift_detectors_[0].get_lost_time(), drift_detectors_[1].get_lost_time());
}

std::string ChannelHealth::describe_outage(Duration playout_delay) const {
  if (!output_age_) return "no output";
  if (*output_age_ >= playout_delay) return "no output for " + format_seconds(*output_age_);
  return fmt::format("no new output for {}, and the playout delay holds {} more",
                     format_seconds(*output_age_), format_seconds(playout_delay - *output_age_));
}

std::string ChannelHealth::explain_stall() const {
  if (!replicas_.congested_mergers.empty())
    return fmt::format("the disk is full or too slow on {}", fmt::join(replicas_.congested_mergers, ", "));
  if (!is_reported_) return "no merger reports that it leads the channel";
  if (has_backlog()) return "the mergers do not acknowledge the publisher's units";
  return "units arrive, but their results are not decided or not committed";
}

std::string ChannelHealth::explain_missing_picture() const {
  if (output_.picture_fault == PictureFault::withheld)
    return "the video is withheld while its privacy stage is in fallback";
  if (output_.picture_fault == PictureFault::repeated)
    return "the video stage repeats an earlier picture or shows its slate";
  if (output_.picture_fault == PictureFault::blank)
    return "the publisher sends black or another single colour";
  if (publisher_ && !publisher_->encoder_problem.empty()) return "the encoder " + publisher_->encoder_problem;
  return "the publisher sends no video, or no keyframe";
}

std::string ChannelHealth::explain_problem(ChannelProblem problem, const ChannelConfig& config) const {
  const std::string outage = describe_outage(config.request.playout_delay);
  switch (problem) {
    case ChannelProblem::no_quorum:
      return fmt::format("{}: the log has no quorum without {}", outage,
                         fmt::join(replicas_.unreachable_mergers, ", "));
    case ChannelProblem::stalled:
      return fmt::format("{}: {}", outage, explain_stall());
    case ChannelProblem::suspended:
      return output_.suspension_reason;
    case ChannelProblem::no_input:
      // The session of a disconnected encoder stays open at the leader, but its ingest does not report it.
      return fmt::format("{}: {}", outage,
                         output_.has_publisher && publisher_
                             ? "nothing usable arrives from the publisher; check the encoder and its uplink"
                             : "no publisher is connected");
    case ChannelProblem::no_edge:
      return "viewers cannot connect: no edge is running";
    case ChannelProblem::falling_behind:
      return fmt::format(
          "the output is slower than real time and has lately lost {}: {}", format_seconds(get_lost_time()),
          has_backlog() ? "the mergers do not keep up"
          : output_.excess_lag > max_normal_lag
              ? "a stage does not keep up"
              : "the units reach the cluster too slowly; check the encoder, its uplink and its ingest");
    case ChannelProblem::no_picture:
      return "viewers get no picture: " + explain_missing_picture();
    case ChannelProblem::no_audio:
      return "viewers get no sound: the publisher sends no audio";
    case ChannelProblem::fallback:
      return fmt::format(
          "track {} is in fallback: {}",
          output_.fallback_track < config.tracks.size() ? config.tracks[output_.fallback_track].name : "?",
          explain_fallback(output_.fallback_reason));
    case ChannelProblem::lagging:
      return has_backlog() ? fmt::format("the publisher's units wait {} for the mergers",
                                         format_seconds(publisher_->backlog))
                           : fmt::format("a track is {} later than its stages declare",
                                         format_seconds(output_.excess_lag));
    case ChannelProblem::under_replicated:
      break;
  }
  return "the log has fewer than three running replicas";
}

}  // namespace tracksplit
