#include "roles/merger/live_salvage_reader.h"

#include "channel/merge/salvage.h"

namespace tracksplit {
namespace {

/// Bounds the log that a request makes this merger read. A viewer first gets all committed bundles, so its
/// origin is at most one output delay old.
constexpr BundleIndex max_origin_age = 4096;

}  // namespace

LiveSalvageReader::LiveSalvageReader(const StoredLog& log, BundleIndex origin,
                                     std::function<void()> on_readable)
    : log_(log), origin_(origin), on_readable_(std::move(on_readable)) {
  const std::optional<LogIndex> index = log.find_checkpoint(origin, log.get_last_index());
  if (!index || log.find_checkpoint(origin + max_origin_age, log.get_last_index()) !=
                    log.find_checkpoint(first_salvage_bundle, log.get_last_index())) {
    salvage_.emplace();
  } else if (*index != LogIndex{}) {
    const CheckpointRecord& checkpoint = log.get_checkpoint(*index);
    auto snapshot = decode<ChannelSnapshot>(checkpoint.snapshot);
    progress_ = std::move(snapshot.outputs);
    next_index_ = checkpoint.replay_from;
    for (const Source source : all_sources)
      units_[source] = SlidingWindow<LoggedUnit, Position>(snapshot.first_positions[source]);
  }
}

const std::vector<Release>* LiveSalvageReader::read_salvage() {
  if (salvage_) return &*salvage_;
  if (is_reading_) return nullptr;
  if (next_index_ <= log_.get_base_index() || next_index_ > log_.get_last_index()) {
    salvage_ = build_live_salvage(log_.get_config(), progress_, std::exchange(units_, {}), origin_);
    return &*salvage_;
  }
  is_reading_ = true;
  log_.read(next_index_, history_chunk_size, ReadPriority::urgent,
            lifetime_.guard_callback([this](const LogSuffix& suffix) {
              is_reading_ = false;
              add_entries(suffix.entries);
              on_readable_();
            }));
  return nullptr;
}

void LiveSalvageReader::add_entries(const EncodedEntries& entries) {
  // A failed read ends the salvage, because viewers wait for it.
  next_index_ = entries.count == 0 ? LogIndex{} : next_index_ + entries.count;
  for (const LogEntry& entry : decode_entries(entries)) {
    const auto* record = std::get_if<UnitRecord>(&entry.record);
    if (record != nullptr && record->position == units_[record->unit.source].get_end())
      units_[record->unit.source].push_back({record->unit});
  }
}

}  // namespace tracksplit
