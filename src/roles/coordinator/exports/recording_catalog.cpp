#include "roles/coordinator/exports/recording_catalog.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <charconv>

#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr std::string_view key_prefix = "recording/";
constexpr std::array<std::string_view, 4> state_names{"recording", "ready", "failed", "deleting"};
/// A page ends early after this many records, so that no filter stalls the event loop.
constexpr size_t max_visited_count = 5'000;

/// The recordings of a channel are adjacent, and ordered by age.
std::string make_key(std::string_view channel, ChannelId incarnation) {
  return fmt::format("{}{}/{:020}", key_prefix, channel, to_integer(incarnation));
}

/// Returns the empty string if `id` is malformed.
std::string make_key(std::string_view id) {
  const size_t dot = id.rfind('.');
  uint64_t incarnation = 0;
  if (dot == std::string_view::npos || std::from_chars(&id[dot] + 1, id.end(), incarnation).ptr != id.end())
    return "";
  return make_key(id.substr(0, dot), ChannelId{incarnation});
}

RecordingRecord decode_recording(const IntentRecord& record) {
  return decode<RecordingRecord>(Bytes::copy_from(record.value.value()));
}

}  // namespace

std::string RecordingRecord::get_id() const { return fmt::format("{}.{}", channel, to_integer(incarnation)); }

std::optional<RecordingRecord> RecordingCatalog::find_recording(const std::string& channel,
                                                                ChannelId incarnation) const {
  const IntentStore::Records& records = intents_.get_records();
  const bool selects_latest = incarnation == ChannelId::none;
  const std::string first_key = make_key(channel, incarnation);
  for (auto item = std::reverse_iterator(
           records.upper_bound(selects_latest ? make_key(channel, ChannelId{UINT64_MAX}) : first_key));
       item != records.rend() && item->first >= first_key; ++item) {
    if (item->second.value) return decode_recording(item->second);
  }
  return std::nullopt;
}

std::optional<RecordingRecord> RecordingCatalog::find_recording(std::string_view id) const {
  const IntentRecord* record = intents_.find_value(make_key(id));
  return record != nullptr ? std::optional(decode_recording(*record)) : std::nullopt;
}

bool RecordingCatalog::has_had_recording(const std::string& channel, ChannelId incarnation) const {
  return intents_.get_records().contains(make_key(channel, incarnation));
}

void RecordingCatalog::put_recording(const RecordingRecord& recording) {
  intents_.write_value(make_key(recording.channel, recording.incarnation),
                       std::string(encode_to_bytes(recording).as_text()), get_unix_time_());
}

void RecordingCatalog::remove_recording(const RecordingRecord& recording) {
  intents_.write_value(make_key(recording.channel, recording.incarnation), std::nullopt, get_unix_time_());
}

std::vector<RecordingRecord> RecordingCatalog::collect_unfinished() {
  const IntentStore::Records& records = intents_.get_records();
  std::vector<RecordingRecord> unfinished;
  std::vector<std::pair<uint64_t, const std::string*>> finished;
  for (auto item = records.lower_bound(key_prefix);
       item != records.end() && item->first.starts_with(key_prefix); ++item) {
    const IntentRecord& record = item->second;
    if (!record.value) continue;
    const auto state = static_cast<RecordingState>(record.value->front());
    if (state == RecordingState::recording || state == RecordingState::deleting) {
      unfinished.push_back(decode_recording(record));
    } else {
      finished.emplace_back(record.timestamp, &record.key);
    }
  }
  if (finished.size() <= max_recording_count) return unfinished;
  const auto oldest_end = finished.end() - max_recording_count;
  std::ranges::nth_element(finished, oldest_end);
  for (auto item = finished.begin(); item != oldest_end; ++item)
    intents_.write_value(*item->second, std::nullopt, get_unix_time_());
  return unfinished;
}

json RecordingCatalog::list_recordings(const ListQuery& query,
                                       const std::function<json(const RecordingRecord&)>& describe) const {
  require_condition(query.state.empty() || std::ranges::count(state_names, query.state) != 0,
                    "state={:?} is not one of {}", query.state, fmt::join(state_names, ", "));
  const std::string cursor_key = make_key(query.cursor);
  require_condition(query.cursor.empty() || !cursor_key.empty(), "the cursor is not the id of a recording");
  const IntentStore::Records& records = intents_.get_records();
  const std::string prefix = std::string(key_prefix) + query.prefix;
  const auto has_prefix = [&](auto item) { return item != records.end() && item->first.starts_with(prefix); };
  auto item = records.upper_bound(std::max(prefix, cursor_key));
  json recordings = json::array();
  std::string cursor = query.cursor;
  for (size_t count = 0; has_prefix(item); ++item) {
    if (!item->second.value) continue;
    if (recordings.size() >= query.max_count || ++count > max_visited_count) break;
    const RecordingRecord recording = decode_recording(item->second);
    cursor = recording.get_id();
    if (query.state.empty() || query.state == state_names.at(to_integer(recording.state)))
      recordings.push_back(describe(recording));
  }
  return {{"recordings", std::move(recordings)}, {"next_cursor", cursor}, {"has_more", has_prefix(item)}};
}

json format_recording(const RecordingRecord& recording) {
  const RecordingSummary& summary = recording.summary;
  return {{"id", recording.get_id()},
          {"channel", recording.channel},
          {"incarnation", to_integer(recording.incarnation)},
          {"state", state_names.at(to_integer(recording.state))},
          {"destination", recording.location.store},
          {"directory", recording.location.directory},
          {"playback_path", fmt::format("/live/{}/recordings/{}/index.m3u8", recording.channel,
                                        to_integer(recording.incarnation))},
          {"started_at", fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", fmt::gmtime(recording.start_time / 1s))},
          {"duration_s", to_seconds(summary.duration)},
          {"size_bytes", summary.size},
          {"gap_count", summary.gap_count},
          {"missing_s", to_seconds(summary.gap_duration)},
          {"is_stopped", summary.is_stopped}};
}

}  // namespace tracksplit
