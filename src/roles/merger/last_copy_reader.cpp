#include "roles/merger/last_copy_reader.h"

#include "adapters/directory/orphans.h"
#include "channel/merge/salvage.h"
#include "protocol/peer/live_salvage.h"

namespace tracksplit {
namespace {

/// An ingest reports what it has acknowledged when it learns of the interruption. If it has failed, the
/// publisher must first reconnect to another one.
constexpr Duration report_timeout = 3s;

ChannelSnapshot find_committed_snapshot(const ReplicaLog& log) {
  const auto index = log.find_checkpoint(std::numeric_limits<BundleIndex>::max(), log.get_commit_index());
  if (!index || *index == LogIndex{}) return {};
  return decode<ChannelSnapshot>(log.get_checkpoint(*index).snapshot);
}

PerSource<std::optional<SourceTime>> find_checkpoint_timestamps(const ReplicaLog& log) {
  const auto index = log.find_checkpoint(std::numeric_limits<BundleIndex>::max(), log.get_last_index());
  if (!index || *index == LogIndex{}) return {};
  const auto sources = decode<ChannelSnapshot>(log.get_checkpoint(*index).snapshot).input.sources;
  return {sources.video.last_timestamp, sources.audio.last_timestamp};
}

}  // namespace

LastCopyReader::LastCopyReader(Runtime& runtime, const StoredLog& log, WorkBudget& budget, NodeClocks& clocks,
                               std::function<void()> request_flush)
    : runtime_(runtime),
      log_(log),
      request_flush_(std::move(request_flush)),
      outputs_(runtime, log, budget, clocks, find_committed_snapshot(log), request_flush_),
      last_entry_(log.get_last_entry()),
      next_index_(log.find_salvage_base() + 1) {}

void LastCopyReader::read_next_chunk() {
  is_reading_ = true;
  next_index_ = std::max(next_index_, log_.get_base_index() + 1);
  log_.read(next_index_, history_chunk_size, ReadPriority::urgent,
            lifetime_.guard_callback([this](const LogSuffix& suffix) {
              is_reading_ = false;
              for (const LogEntry& entry : decode_entries(suffix.entries)) {
                if (std::holds_alternative<EndRecord>(entry.record)) end_entry_ = {entry.term, next_index_};
                ++next_index_;
                if (const auto* record = std::get_if<UnitRecord>(&entry.record))
                  stamps_.add_unit(record->unit, record->arrival);
                if (frames_.add_record(log_.get_config(), {}, entry.record)) continue;
                if (const auto* record = std::get_if<UnitRecord>(&entry.record))
                  packets_.push_back(record->unit);
                if (const auto* end = std::get_if<EndRecord>(&entry.record))
                  has_stream_end_ = !end->is_interrupted;
              }
              // A read waits for a repair that is possible. Any other failed read is repeated at the next
              // tick.
              has_damage_ = suffix.entries.count == 0 && log_.is_damaged(next_index_);
              if (suffix.entries.count != 0 || has_damage_) request_flush_();
            }));
}

std::optional<UnverifiedEnd> LastCopyReader::find_unverified_end(const ChannelEntry& entry) {
  if (!entry.is_interrupted || has_stream_end_) return std::nullopt;
  const Instant now = runtime_.get_observed_time();
  // The salvage must not expire while its readers wait.
  if (!report_deadline_) report_deadline_ = now + std::min(report_timeout, log_.get_config().retention / 2);
  if (!entry.has_lost_majority) return std::nullopt;
  return UnverifiedEnd{last_timestamps_, std::max<Duration>(*report_deadline_ - now, 0us)};
}

bool LastCopyReader::publish(const ChannelEntry& entry) {
  if (!salvage_) {
    if (is_reading_ || (next_index_ <= log_.get_last_index() && !has_damage_)) {
      // Live viewers wait for the committed bundles, so those are read first.
      outputs_.publish_read_only(nullptr, std::nullopt,
                                 entry.is_interrupted ? std::optional(EndRelease{true}) : std::nullopt);
      if (!is_reading_) read_next_chunk();
      return false;
    }
    for (const auto& [position, frame] : frames_.get_frames()) stamps_.add_unit(frame.unit, frame.arrival);
    std::vector<Unit> units = std::exchange(frames_, {}).list_last_frames();
    std::ranges::move(std::exchange(packets_, {}), std::back_inserter(units));
    last_timestamps_ = find_checkpoint_timestamps(log_);
    for (const Unit& unit : units)
      last_timestamps_[unit.source] = std::max(last_timestamps_[unit.source], std::optional(unit.timestamp));
    const EntryId last = log_.get_last_entry();
    const BundleIndex start =
        ProvisionalSalvageId{to_integer(last.term), to_integer(last.index)}.get_first_bundle();
    // An intact copy pairs the last units before the damage differently.
    const auto build_releases = has_damage_ ? build_salvage_prefix : build_salvage;
    salvage_ = {stamps_.stamp_releases(build_releases(log_.get_config(), units, first_salvage_bundle)),
                stamps_.stamp_releases(build_releases(log_.get_config(), units, start)), start};
  }
  salvage_->is_provisional = entry.state == ChannelState::live && is_last_copy_provisional(entry);
  const EndRelease end{entry.is_interrupted && !has_stream_end_};
  const bool lacks_units = lacks_acknowledged_units(entry, last_timestamps_);
  // A later leader may have replaced the end that was read, with the units that `last_timestamps_` lacks.
  const bool has_committed_end = end_entry_.index != LogIndex{} &&
                                 end_entry_.index <= log_.get_commit_index() &&
                                 log_.get_entry_term(end_entry_.index) == end_entry_.term;
  outputs_.set_truncated(
      (lacks_units && (entry.has_lost_majority || has_committed_end)) ||
      ((has_damage_ || is_partial_copy(entry, last_entry_.term, last_entry_.index)) && !has_stream_end_));
  outputs_.set_unverified_end(find_unverified_end(entry));
  // No leader has logged the operator's end. Unless this copy is known to be complete, viewers wait for one.
  const bool is_complete_at_operator_end =
      entry.is_ended_by_operator && !lacks_units && entry.acknowledged_end != TimelineEnd{};
  has_carried_end_ = !has_stream_end_ && outputs_.has_carried_end();
  std::optional<EndRelease> live_salvage_end;
  if (entry.has_lost_majority ||
      ((has_stream_end_ || has_carried_end_ || is_complete_at_operator_end) && !entry.is_interrupted)) {
    live_salvage_end = end;
  } else if (entry.is_interrupted || entry.state == ChannelState::live) {
    live_salvage_end = EndRelease{true};
  }
  outputs_.publish_read_only(&*salvage_, entry.has_lost_majority ? std::optional(end) : std::nullopt,
                             live_salvage_end);
  return true;
}

}  // namespace tracksplit
