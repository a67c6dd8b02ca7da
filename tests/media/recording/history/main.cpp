// Usage: make_recording_history STORE_PATH SOURCE_DIRECTORY DIRECTORY INCARNATION DURATION_S
//
// Gives a broadcast that has just started the index of a long show. That starts with the segments of the
// recording in SOURCE_DIRECTORY, and lists further ones without files. The broadcast is recorded after them.

#include <fmt/format.h>

#include <filesystem>

#include "media/cmaf/media_time.h"
#include "media/recording/recording_index.h"

namespace tracksplit {
namespace {

std::string format_date(Duration time) {
  return fmt::format("2020-01-01T{:02}:{:02}:{:02}.{:03}Z", time / 1h, time / 1min % 60, time / 1s % 60,
                     time / 1ms % 1000);
}

void make_history(const std::vector<std::string>& arguments) {
  const std::filesystem::path root = arguments.at(1);
  const ObjectStores stores({{"store", DirectoryStoreConfig{root}}});
  IndexEntry entry = RecordingDirectory(stores, {"store", arguments.at(2)}).read_last_entry().second.value();
  for (RecordedTrack& track : entry.tracks) {
    for (RecordedSegment& segment : track.segments) segment.date = format_date(segment.start);
    std::filesystem::create_directories(root / arguments.at(3));
    std::filesystem::copy(root / arguments.at(2) / track.name, root / arguments.at(3) / track.name);
  }
  entry.epoch = 0;
  entry.is_ended = false;
  entry.checkpoints = {{.cursor = {ChannelId{std::stoull(arguments.at(4))}, 0}}};
  const RecordingDirectory directory(stores, {"store", arguments.at(3)});
  for (uint64_t number = 0; entry.summary.duration < std::stoi(arguments.at(5)) * 1s; ++number) {
    for (RecordedTrack& track : entry.tracks) {
      const uint32_t header_id = track.segments.back().header_id;
      if (number != 0 && number % index_chunk_size == 0) track.segments.clear();
      track.segments.push_back(
          {.start = track.end, .duration = 2s, .header_id = header_id, .date = format_date(track.end)});
      track.end += 2s;
    }
    entry.summary.duration += 2s;
    entry.shifts = {{Duration::min() / 2, entry.tracks.front().end - to_media_time({})}};
    directory.create_entry(number, entry);
  }
}

}  // namespace
}  // namespace tracksplit

int main(int argc, char** argv) { tracksplit::make_history({argv, argv + argc}); }
