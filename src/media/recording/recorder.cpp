#include "media/recording/recorder.h"

#include <spdlog/spdlog.h>

#include "base/net/monotonic_clock.h"
#include "media/recording/recording_playlist.h"

namespace tracksplit {
namespace {

/// A new leader may lack the history for a moment, so the first refusals cause no gap.
constexpr int max_expired_count = 4;
/// A segment waits this long for those of the other outputs.
constexpr Duration max_entry_delay = 2s;
/// Of one output, before the others are read.
constexpr int max_batch_size = 64;
constexpr BundleIndex search_step_divisor = 16;

/// Returns nothing if the output ends without a further bundle.
std::optional<FeedDescription> read_description(OutputReader& reader) {
  while (true) {
    OutputReader::Event event = reader.wait_for_event();
    if (auto* description = std::get_if<FeedDescription>(&event)) return std::move(*description);
    if (std::holds_alternative<WatchEnded>(event)) return std::nullopt;
  }
}

}  // namespace

void Recorder::run_attempt() {
  directory_.emplace(context_.stores, task_.location);
  claim_index();
  if (!entry_.is_ended) {
    record_broadcast();
    entry_.is_ended = true;
    append_entry();
  }
  write_playlists();
  context_.report_progress(entry_.summary);
}

void Recorder::claim_index() {
  do {
    auto [entry_count, last] = directory_->read_last_entry();
    entry_count_ = entry_count;
    entry_ = std::move(last).value_or(IndexEntry{});
    if (entry_.is_ended) return;
    if (entry_.epoch > context_.lease.epoch) throw FencedError(entry_.epoch);
    entry_.epoch = context_.lease.epoch;
    start_entry();
  } while (!directory_->create_entry(entry_count_, entry_));
  if (directory_->create_entry(entry_count_++, entry_))
    throw std::runtime_error("the store ignores If-None-Match, so it cannot fence an earlier recorder");
  start_entry();
}

void Recorder::start_entry() {
  if (entry_count_ % index_chunk_size != 0) return;
  for (RecordedTrack& track : entry_.tracks) track.segments.clear();
}

void Recorder::append_entry() {
  if (!directory_->create_entry(entry_count_, entry_))
    throw FencedError(directory_->read_last_entry(entry_count_).second.value_or(entry_).epoch);
  ++entry_count_;
  start_entry();
  context_.report_progress(entry_.summary);
}

void Recorder::record_broadcast() {
  try {
    if (entry_.checkpoints.empty()) entry_.checkpoints = {{.cursor = {context_.lease.key.incarnation, 0}}};
    if (expired_count_ >= max_expired_count) entry_.checkpoints = {find_retained_position(expired_position_)};
    read_outputs();
  } catch (const WatchError& error) {
    if (error.get_code() == ErrorCode::channel_ended) {
      entry_.summary.is_stopped = true;
      return;
    }
    if (task_.is_log_expired) {
      ++entry_.summary.gap_count;
      return;
    }
    expired_count_ = error.get_code() == ErrorCode::cursor_expired ? expired_count_ + 1 : 0;
    expired_position_ = error.get_position();
    throw;
  }
}

void Recorder::read_outputs() {
  std::deque<OutputReader> readers;
  const OutputReader::ArchivePolicy policy = std::bind_front(&Recorder::should_await_archive, this);
  const std::optional<FeedDescription> description =
      read_description(readers.emplace_back(context_, "", entry_.checkpoints.front(), policy));
  if (!description) return;
  entry_.checkpoints.resize(description->languages.size(), entry_.checkpoints.front());
  for (size_t index = 1; index < description->languages.size(); ++index)
    readers.emplace_back(context_, description->languages[index], entry_.checkpoints[index], policy);
  RecordingPackager packager(entry_, *description);
  context_.report_progress(entry_.summary);

  std::optional<Instant> entry_deadline;
  const auto append_segments = [&] {
    append_entry();
    packager.start_entry();
    entry_deadline.reset();
    expired_count_ = 0;
  };
  try {
    while (!packager.is_finished()) {
      read_batch(readers, packager);
      for (const RecordingPackager::File& file : packager.take_files()) {
        directory_->create_file(file.path, file.content);
        if (!entry_deadline) entry_deadline = read_monotonic_clock() + max_entry_delay;
      }
      if (entry_deadline &&
          (packager.has_segment_of_each_output() || read_monotonic_clock() >= entry_deadline))
        append_segments();
    }
  } catch (const WatchError&) {
    // A store that is too slow for the edge's timeouts still makes progress.
    for (const RecordingPackager::File& file : packager.take_files())
      directory_->create_file(file.path, file.content);
    append_entry();
    throw;
  }
}

bool Recorder::should_await_archive(const ArchiveUnavailable& notice) {
  if (!archive_wait_.should_wait(notice, read_monotonic_clock())) return false;
  if (std::exchange(awaited_end_, notice.end_timestamp) != notice.end_timestamp) {
    spdlog::warn("a recording waits for the mergers of a lost log: channel={:?} timeout_s={}",
                 context_.lease.channel, task_.archive_timeout / 1s);
  }
  return true;
}

void Recorder::read_batch(std::deque<OutputReader>& readers, RecordingPackager& packager) const {
  std::vector<const OutputReader*> idle_readers;
  bool has_more = false;
  for (size_t index = 0; index < readers.size(); ++index) {
    for (int count = 0; packager.needs_bundle(index); ++count) {
      if (count == max_batch_size) {
        has_more = true;
        break;
      }
      std::optional<OutputReader::Event> event = readers[index].read_event();
      if (!event) {
        idle_readers.push_back(&readers[index]);
        break;
      }
      if (auto* bundle = std::get_if<PositionedBundle>(&*event))
        packager.add_bundle(index, std::move(*bundle));
      if (const auto* loss = std::get_if<UnitsLost>(&*event); loss != nullptr && index == 0)
        packager.add_loss(*loss);
      if (std::holds_alternative<WatchEnded>(*event)) packager.finish_output(index);
    }
  }
  context_.throw_if_stopped();
  if (!has_more && !packager.has_files() && !idle_readers.empty()) OutputReader::wait_for_input(idle_readers);
}

ReadPosition Recorder::find_retained_position(const ReadPosition& expired) const {
  OutputReader live(context_, "", std::nullopt);
  read_description(live);
  const Cursor end = live.get_position().cursor;
  // A takeover may have numbered the bundles anew.
  const BundleIndex first_index =
      expired.cursor.incarnation == end.incarnation ? expired.cursor.next_bundle : 0;
  // The steps leave a margin, because the log goes on expiring.
  for (BundleIndex index = first_index; index < end.next_bundle;) {
    index += (end.next_bundle - index) / search_step_divisor + 1;
    const ReadPosition position{.cursor = {end.incarnation, index}};
    try {
      OutputReader reader(context_, "", position);
      read_description(reader);
      return position;
    } catch (const WatchError& error) {
      if (error.get_code() != ErrorCode::cursor_expired) throw;
    }
  }
  return {.cursor = end};
}

// They are a function of the ended index, so every recorder would write the same ones.
void Recorder::write_playlists() const {
  if (entry_.multivariant_playlist.empty()) return;
  const RecordingIndex index = directory_->read_index();
  for (const RecordedTrack& track : entry_.tracks) {
    directory_->create_file(track.name + "/playlist.m3u8",
                            Bytes::copy_from(write_recorded_playlist(index, track.name).value_or("")));
  }
  directory_->create_file("index.m3u8", Bytes::copy_from(entry_.multivariant_playlist));
}

}  // namespace tracksplit
