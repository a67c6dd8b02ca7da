#include "roles/merger/timeline_reporter.h"

namespace tracksplit {
namespace {

std::optional<TimelineEnd> describe_end(const InputState& input) {
  const auto& [video, audio] = input.sources;
  if (!video.last_timestamp && !audio.last_timestamp) return std::nullopt;
  TimelineEnd end{{video.last_timestamp, audio.last_timestamp}, input.replaced_session_ids};
  // Only a unit of the latest session proves that its takeover was committed.
  if (!video.has_session_unit && !audio.has_session_unit && !end.replaced_session_ids.empty())
    end.replaced_session_ids.pop_back();
  return end;
}

}  // namespace

void TimelineReporter::send_report(const StoredLog& log, Directory& directory, Instant now,
                                   const std::function<void()>& on_readable) {
  const ChannelEntry* latest = directory.find_channel_by_name(log.get_config().request.name);
  if (latest == nullptr || !latest->is_continuation_of(log.get_channel()) ||
      latest->state > ChannelState::live) {
    *this = {};
    return;
  }
  if (!read_end(log, on_readable)) return;
  next_report_time_ = now + load_report_interval;
  if (!end_) return;
  TimelineEnd merged = latest->previous_end;
  merged.merge_from(*end_);
  if (merged == latest->previous_end) {
    next_report_time_ = Instant::max();
  } else {
    directory.report_timeline_end(log.get_channel(), *end_);
  }
}

bool TimelineReporter::read_end(const StoredLog& log, const std::function<void()>& on_readable) {
  // A follower's log may have been truncated since the previous call.
  if (std::exchange(last_entry_, log.get_last_entry()) != log.get_last_entry()) {
    replay_ = LogReplay::create(log, std::array{std::numeric_limits<BundleIndex>::max()},
                                log.get_last_index(), on_readable);
  }
  if (replay_ == nullptr) return true;
  const LogReplay::Status status = replay_->replay_available(log.get_last_index());
  if (status == LogReplay::Status::in_progress) return false;
  if (status == LogReplay::Status::complete) end_ = describe_end(replay_->get_state().get_input());
  replay_ = nullptr;
  return true;
}

}  // namespace tracksplit
