#include "roles/merger/payload_loader.h"

namespace tracksplit {

bool has_deferred_frame(const VideoRelease& release, const DeferredFrames& frames) {
  const auto is_deferred = [&](const BundleVideo* video) {
    return !video->frames.empty() && video->frames.front().unit.timestamp < frames.end_timestamp;
  };
  return std::ranges::any_of(std::array{&release.video, &release.held_picture, &release.references},
                             is_deferred);
}

PayloadLoader::PayloadLoader(const StoredLog& log, const DeferredFrames& frames,
                             std::function<void()> on_readable)
    : log_(log), frames_(frames), on_readable_(std::move(on_readable)), next_index_(frames.first_index) {}

bool PayloadLoader::load_payloads() {
  while (!is_reading_ && next_index_ <= frames_.last_index && next_index_ > log_.get_base_index()) {
    is_reading_ = true;
    const bool is_cached = log_.is_cached(next_index_);
    log_.read(next_index_, history_chunk_size, ReadPriority::urgent,
              lifetime_.guard_callback([this, is_cached](const LogSuffix& suffix) {
                is_reading_ = false;
                add_entries(suffix.entries);
                if (!is_cached) on_readable_();
              }));
  }
  return !is_reading_;
}

void PayloadLoader::add_entries(const EncodedEntries& entries) {
  next_index_ = entries.count == 0 ? frames_.last_index + 1 : next_index_ + entries.count;
  for (const LogEntry& entry : decode_entries(entries)) {
    const auto* record = std::get_if<FramePayloadsRecord>(&entry.record);
    if (record == nullptr) continue;
    for (const FramePayload& frame : record->frames) payloads_.emplace(frame.timestamp, frame.payload);
    restored_end_ = record->end_timestamp;
  }
}

VideoRelease PayloadLoader::restore_release(VideoRelease release) const {
  for (BundleVideo* video : {&release.video, &release.held_picture, &release.references}) {
    if (video->frames.empty()) continue;
    for (OutputUnit& frame : video->frames) {
      if (const auto found = payloads_.find(frame.unit.timestamp); found != payloads_.end())
        frame.unit.payload = found->second;
    }
    const Unit& last = video->frames.back().unit;
    if (last.timestamp < restored_end_ || last.timestamp >= frames_.end_timestamp) continue;
    if (video == &release.video) {
      release.losses.push_back({Source::video, last.timestamp, last.timestamp + last.get_duration()});
      // The next frame that has its payload is a keyframe.
      release.is_join_point = true;
    }
    *video = {};
  }
  return release;
}

}  // namespace tracksplit
