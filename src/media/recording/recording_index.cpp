#include "media/recording/recording_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

namespace tracksplit {
namespace {

/// A two-hour recording has about 55 chunks, and a request to S3 takes about 20 ms.
constexpr uint64_t max_parallel_read_count = 16;

std::string format_entry_path(uint64_t number) { return fmt::format("log/{:08}", number); }

}  // namespace

const RecordedTrack* IndexEntry::find_track(std::string_view name) const {
  const auto track = std::ranges::find(tracks, name, &RecordedTrack::name);
  return track == tracks.end() ? nullptr : &*track;
}

std::vector<const RecordedSegment*> RecordingIndex::list_segments(std::string_view track_name) const {
  std::vector<const RecordedSegment*> segments;
  for (const auto& chunk : chunks) {
    const RecordedTrack* track = chunk->find_track(track_name);
    if (track == nullptr) continue;
    for (const RecordedSegment& segment : track->segments) segments.push_back(&segment);
  }
  return segments;
}

bool RecordingDirectory::create_entry(uint64_t number, const IndexEntry& entry) const {
  return create_file(format_entry_path(number), encode_to_bytes(entry));
}

std::optional<IndexEntry> RecordingDirectory::read_entry(uint64_t number) const {
  const std::optional<Bytes> content = read_file(format_entry_path(number));
  if (!content) return std::nullopt;
  try {
    return decode<IndexEntry>(*content);
  } catch (const ProtocolError& error) {
    throw std::runtime_error(
        fmt::format("{}{} is damaged: {}", prefix_, format_entry_path(number), error.what()));
  }
}

std::pair<uint64_t, std::optional<IndexEntry>> RecordingDirectory::read_last_entry(
    uint64_t known_count) const {
  std::optional<IndexEntry> last;
  const auto try_advance = [&](uint64_t step) {
    std::optional<IndexEntry> entry = read_entry(known_count + step - 1);
    if (!entry) return false;
    known_count += step;
    last = std::move(entry);
    return true;
  };
  uint64_t step = 1;
  while (try_advance(step)) step *= 2;
  while ((step /= 2) != 0) try_advance(step);
  return {known_count, std::move(last)};
}

RecordingIndex RecordingDirectory::read_index(RecordingIndex index) const {
  auto [entry_count, last] = read_last_entry(index.entry_count);
  if (!last) return index;
  index.chunks.resize(index.entry_count / index_chunk_size);
  const uint64_t last_chunk = (entry_count - 1) / index_chunk_size;
  while (index.chunks.size() < last_chunk) {
    std::vector<std::future<std::optional<IndexEntry>>> reads;
    for (uint64_t chunk = index.chunks.size(); chunk < last_chunk && reads.size() < max_parallel_read_count;
         ++chunk) {
      reads.push_back(std::async(std::launch::async,
                                 [this, chunk] { return read_entry((chunk + 1) * index_chunk_size - 1); }));
    }
    for (auto& read : reads) {
      std::optional<IndexEntry> entry = read.get();
      if (!entry) throw std::runtime_error(fmt::format("{}log lacks chunk {}", prefix_, index.chunks.size()));
      index.chunks.push_back(std::make_shared<IndexEntry>(*std::move(entry)));
    }
  }
  index.chunks.push_back(std::make_shared<IndexEntry>(*std::move(last)));
  index.entry_count = entry_count;
  return index;
}

bool is_caption_track(std::string_view track_name) { return track_name.starts_with("captions"); }

std::string format_segment_name(std::string_view track_name, const RecordedSegment& segment) {
  return fmt::format("segment-{}-{:08x}.{}", segment.start / 1ms, segment.checksum,
                     is_caption_track(track_name) ? "vtt" : "m4s");
}

std::string format_header_name(uint32_t header_id) { return fmt::format("init-{}.mp4", header_id); }

}  // namespace tracksplit
