#include "roles/merger/live_salvage_reader.h"

#include "channel/merge/merge_state.h"

namespace tracksplit {
namespace {

/// Bounds the log that a request makes this merger read. A viewer first gets all committed bundles, so its
/// origin is at most one output delay old.
constexpr BundleIndex max_origin_age = 4096;

}  // namespace

// The result is the lowest bundle within max_origin_age of the log's end that has the encoded remainder.
BundleIndex LiveSalvageReader::resolve_origin(const StoredLog& log, BundleIndex index) {
  const auto checkpoint = log.find_checkpoint(first_salvage_bundle, log.get_last_index());
  const BundleIndex end =
      checkpoint && *checkpoint != LogIndex{} ? log.get_checkpoint(*checkpoint).next_bundle : 0;
  const BundleIndex lowest = end - std::min(end, max_origin_age);
  if (index >= SalvageTailId::first_bundle)
    return lowest + (SalvageTailId::decode_index(index).origin - lowest) % SalvageTailId::field_modulus;
  return lowest + (LiveSalvageId::decode_index(index).origin - lowest) % LiveSalvageId::origin_modulus;
}

LiveSalvageReader::LiveSalvageReader(const StoredLog& log, BundleIndex origin,
                                     std::shared_ptr<const CarriedUnitList> carried_units,
                                     std::function<void()> on_readable)
    : log_(log),
      origin_(origin),
      carried_units_(std::move(carried_units)),
      on_readable_(std::move(on_readable)) {
  const std::optional<LogIndex> index = log.find_checkpoint(origin_, log.get_last_index());
  for (const Source source : all_sources) {
    const bool is_present = log.get_config().request.rates[source].is_present();
    gap_until_[source] = is_present ? SourceTime::min() : SourceTime::max();
  }
  if (!index) {
    remaining_.emplace();
  } else if (*index != LogIndex{}) {
    const CheckpointRecord& checkpoint = log.get_checkpoint(*index);
    auto snapshot = decode<ChannelSnapshot>(checkpoint.snapshot);
    progress_ = std::move(snapshot.outputs);
    next_index_ = checkpoint.replay_from;
    input_ = snapshot.input;
    input_index_ = *index;
    for (const Source source : all_sources) {
      units_[source] = SlidingWindow<LoggedUnit, Position>(snapshot.first_positions[source]);
      gap_until_[source] = snapshot.input.sources[source].gap_until;
    }
  }
}

bool LiveSalvageReader::read_units() {
  while (!remaining_ && !is_reading_) {
    if (next_index_ > log_.get_base_index() && next_index_ <= log_.get_last_index()) {
      is_reading_ = true;
      log_.read(next_index_, history_chunk_size, ReadPriority::urgent,
                lifetime_.guard_callback([this](const LogSuffix& suffix) {
                  is_reading_ = false;
                  add_entries(suffix.entries);
                  on_readable_();
                }));
      continue;
    }
    for (const auto& [position, frame] : frames_.get_frames()) {
      if (position == units_.video.get_end()) units_.video.push_back(frame);
    }
    frames_ = {};
    if (carried_units_ != nullptr && next_index_ > log_.get_last_index()) add_carried_units();
    for (const Source source : all_sources) {
      for (Position position = units_[source].get_first(); position < units_[source].get_end(); ++position)
        stamps_.add_unit(units_[source][position].unit, units_[source][position].arrival);
    }
    remaining_ = find_remaining_units(progress_, std::exchange(units_, {}), gap_until_, origin_);
    log_state_ = get_log_state();
  }
  return remaining_.has_value();
}

void LiveSalvageReader::add_carried_units() {
  const auto count_units = [this] { return units_.video.size() + units_.audio.size(); };
  const size_t logged_count = count_units();
  const bool is_ended = append_carried_units(*carried_units_, input_, next_index_, units_);
  for (const Source source : all_sources) {
    // The ingest carries no GapRecord. Without one, the bundles of a silent source cannot be counted.
    const SourceState& state = input_.sources[source];
    const bool is_silent = state.gap_until > state.last_timestamp.value_or(SourceTime::min());
    if (is_ended || (is_silent && count_units() > logged_count)) gap_until_[source] = SourceTime::max();
  }
}

void LiveSalvageReader::add_entries(const EncodedEntries& entries) {
  // A failed read ends the salvage, because viewers wait for it.
  if (entries.count == 0) next_index_ = {};
  for (const LogEntry& entry : decode_entries(entries)) {
    const LogIndex index = next_index_++;
    // A former leader may have ended a log that a later one has continued.
    if (std::holds_alternative<EndRecord>(entry.record) && index > log_.get_commit_index()) continue;
    if (index > input_index_) {
      input_index_ = index;
      std::visit(
          [this](const auto& record) {
            if constexpr (requires { input_.apply_record(record); }) input_.apply_record(record);
          },
          entry.record);
    }
    if (const auto* gap = std::get_if<GapRecord>(&entry.record))
      gap_until_[gap->source] = std::max(gap_until_[gap->source], gap->until);
    if (std::holds_alternative<EndRecord>(entry.record)) gap_until_ = {SourceTime::max(), SourceTime::max()};
    const auto* record = std::get_if<UnitRecord>(&entry.record);
    if (!frames_.add_record(log_.get_config(), index, entry.record) && record != nullptr &&
        record->position == units_.audio.get_end())
      units_.audio.push_back({record->unit, index, record->arrival});
  }
}

BundleIndex LiveSalvageReader::find_start() const {
  const uint64_t unit_count = std::min<uint64_t>(remaining_->units.size(), LiveSalvageId::max_unit_count);
  return unit_count == 0 ? 0 : LiveSalvageId{origin_, unit_count}.get_first_bundle();
}

const std::vector<Release>& LiveSalvageReader::get_salvage(uint64_t unit_count) {
  if (std::exchange(salvage_unit_count_, unit_count) == unit_count) return salvage_;
  salvage_.clear();
  if (unit_count == 0) return salvage_;
  const size_t available_count = std::min<size_t>(unit_count, remaining_->units.size());
  std::vector<Unit> units = remaining_->references;
  std::ranges::copy(std::span(remaining_->units).first(available_count), std::back_inserter(units));
  const BundleIndex start = LiveSalvageId{origin_, unit_count}.get_first_bundle();
  const auto build_releases = available_count == unit_count ? build_salvage : build_salvage_prefix;
  return salvage_ = stamps_.stamp_releases(build_releases(log_.get_config(), units, start));
}

std::vector<Unit> LiveSalvageReader::list_extension_units(size_t first_index, size_t end_index) const {
  std::vector<Unit> units = remaining_->references;
  std::ranges::copy(std::span(remaining_->units).first(end_index), std::back_inserter(units));
  PerSource<std::optional<SourceTime>> last_timestamps;
  for (const Unit& unit : std::span(units).first(remaining_->references.size() + first_index))
    last_timestamps[unit.source] = unit.timestamp;
  return list_later_units(units, last_timestamps);
}

std::vector<Release> LiveSalvageReader::build_tail(const SalvageTailId& id) const {
  if (id.previous_unit_count >= id.unit_count || id.unit_count > remaining_->units.size()) return {};
  return stamps_.stamp_releases(build_salvage_tail(
      log_.get_config(), list_extension_units(id.previous_unit_count, id.unit_count), id.get_first_bundle()));
}

std::vector<Release> LiveSalvageReader::build_extension(uint64_t unit_count, BundleIndex start,
                                                        bool is_final) const {
  const size_t logged_count = remaining_->units.size();
  if (unit_count >= logged_count || logged_count > LiveSalvageId::max_unit_count) return {};
  return stamps_.stamp_releases((is_final || has_ended() ? build_salvage : build_salvage_prefix)(
      log_.get_config(), list_extension_units(unit_count, logged_count), start));
}

BundleIndex LiveSalvageReader::find_tail_start(uint64_t unit_count) const {
  const SalvageTailId id{origin_, unit_count, remaining_->units.size()};
  const bool has_tail =
      needs_end(unit_count) && id.unit_count <= LiveSalvageId::max_unit_count && !build_tail(id).empty();
  return has_tail ? id.get_first_bundle() : 0;
}

BundleIndex LiveSalvageReader::find_last_resumable_bundle(uint64_t unit_count) {
  if (unit_count <= remaining_->units.size() || remaining_->units.empty()) return 0;
  const BundleIndex start = LiveSalvageId{origin_, unit_count}.get_first_bundle();
  BundleIndex end = start;
  auto unsent_frame_count = std::ranges::count_if(remaining_->units, [](const Unit& unit) {
    return unit.source == Source::video && !unit.has_flag(unit_flags::decode_only);
  });
  for (const Release& release : get_salvage(unit_count)) {
    const auto* video = std::get_if<VideoRelease>(&release);
    if (video == nullptr) continue;
    end = video->bundle + 1;
    if (!video->video.frames.empty()) --unsent_frame_count;
  }
  // The first unsent frame takes all the unsent audio, and a later bundle had at most one frame. Without a
  // frame, only the missing ones tell how many packets the later bundles had.
  return end + std::max<ptrdiff_t>(unsent_frame_count - 1, 0);
}

}  // namespace tracksplit
