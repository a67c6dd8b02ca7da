#include "channel/merge/cue_schedule.h"

#include "base/core/checksum.h"

namespace tracksplit {
namespace {

/// Players align renditions by their dates, so those stay linear unless the timeline has stepped.
constexpr Duration max_date_error = 2s;
/// The last bundle carries the cues up to this long after the last unit.
constexpr Duration max_final_cue_lead = 1s;

}  // namespace

CueReceipt make_cue_receipt(const Cue& cue) {
  const std::span data(reinterpret_cast<const uint8_t*>(cue.data.data()), cue.data.size());
  return {cue.id, cue.timestamp, compute_checksum(data, to_integer(cue.kind))};
}

CueSchedule::CueSchedule(CueProgress progress) : progress_(std::move(progress)) { share_timeline(); }

std::optional<CueReceipt> CueSchedule::find_receipt(uint64_t id) const {
  if (const auto cue = std::ranges::find(progress_.pending_cues, id, &Cue::id);
      cue != progress_.pending_cues.end())
    return make_cue_receipt(*cue);
  const auto receipt = std::ranges::find(progress_.receipts, id, &CueReceipt::id);
  return receipt == progress_.receipts.end() ? std::nullopt : std::optional(*receipt);
}

void CueSchedule::add_cue(const Cue& cue) {
  std::vector<Cue>& cues = progress_.pending_cues;
  cues.insert(std::ranges::upper_bound(cues, cue.timestamp, {}, &Cue::timestamp), cue);
}

void CueSchedule::add_unit(const UnitRecord& record, const InputState& input) {
  const Unit& unit = record.unit;
  if (record.arrival.time.clock == ClockId::none || unit.has_flag(unit_flags::decode_only)) return;
  std::vector<DateAnchor>& anchors = progress_.pending_anchors;
  const std::optional<Duration> offset =
      anchors.empty() ? progress_.timeline.unix_offset : anchors.back().unix_offset;
  const Duration measured_offset = record.arrival.time.unix_time - unit.timestamp.time_since_epoch();
  if (!offset) return anchors.push_back({SourceTime::min(), measured_offset});
  // A backlog arrives late without a step of the timeline.
  const bool may_have_stepped =
      !(input.sources.video.has_session_unit || input.sources.audio.has_session_unit) ||
      unit.timestamp - max_date_error > input.find_last_timestamp();
  if (may_have_stepped && std::chrono::abs(measured_offset - *offset) > max_date_error)
    anchors.push_back({unit.timestamp, measured_offset});
}

void CueSchedule::complete_release(VideoRelease& release, const InputState& input) {
  for (auto& anchors = progress_.pending_anchors;
       !anchors.empty() && anchors.front().timestamp <= release.timestamp; anchors.erase(anchors.begin())) {
    progress_.timeline.unix_offset = anchors.front().unix_offset;
    share_timeline();
  }
  release.timeline = shared_timeline_;
  std::vector<Cue>& cues = progress_.pending_cues;
  if (cues.empty()) return;

  const bool is_final = input.is_ended && release.duration == 0us;
  const SourceTime time = is_final
                              ? input.find_last_timestamp().value_or(release.timestamp) + max_final_cue_lead
                              : release.timestamp;
  const auto end = std::ranges::upper_bound(cues, time, {}, &Cue::timestamp);
  if (end == cues.begin()) return;
  release.cues.assign(std::make_move_iterator(cues.begin()), std::make_move_iterator(end));
  cues.erase(cues.begin(), end);
  for (const Cue& cue : release.cues) {
    progress_.timeline.add_cue(cue);
    add_receipt(cue);
  }
  share_timeline();
}

void CueSchedule::add_receipt(const Cue& cue) {
  std::vector<CueReceipt>& receipts = progress_.receipts;
  receipts.push_back(make_cue_receipt(cue));
  if (receipts.size() <= max_recent_cue_count) return;
  progress_.forgotten_time = std::max(progress_.forgotten_time, std::optional(receipts.front().timestamp));
  receipts.erase(receipts.begin());
}

SourceTime find_earliest_cue_time(const InputState& input) {
  const auto get_end = [](const SourceState& source) {
    return source.last_timestamp ? *source.last_timestamp + 1us : SourceTime::min();
  };
  // Packets form bundles of their own only where no frame can follow.
  return std::max(get_end(input.sources.video),
                  std::min(input.sources.video.gap_until, get_end(input.sources.audio)));
}

}  // namespace tracksplit
