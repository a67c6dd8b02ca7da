#pragma once

#include <nlohmann/json.hpp>

#include "protocol/peer/export_messages.h"
#include "protocol/peer/resource_messages.h"
#include "roles/coordinator/metadata/intent_store.h"

namespace tracksplit {

enum class RecordingState : uint8_t { recording, ready, failed, deleting };

/// Its layout is part of the stored format.
struct RecordingRecord {
  static constexpr size_t base_field_count = 6;
  RecordingState state = RecordingState::recording;
  std::string channel;
  ChannelId incarnation = ChannelId::none;
  RecordingLocation location;
  /// Since the Unix epoch.
  Duration start_time{};
  /// As of the last gap, or of the end.
  RecordingSummary summary;

  /// "CHANNEL.INCARNATION".
  std::string get_id() const;
};

/// The list of recordings, as records of the IntentStore. Their media are in the stores.
class RecordingCatalog {
 public:
  /// Beyond it, the oldest finished recordings leave the list. Their files stay.
  static constexpr size_t max_recording_count = 50'000;

  RecordingCatalog(IntentStore& intents, std::function<Duration()> get_unix_time)
      : intents_(intents), get_unix_time_(std::move(get_unix_time)) {}

  /// None selects the channel's latest.
  std::optional<RecordingRecord> find_recording(const std::string& channel, ChannelId incarnation) const;
  std::optional<RecordingRecord> find_recording(std::string_view id) const;
  /// Also true for a deleted one.
  bool has_had_recording(const std::string& channel, ChannelId incarnation) const;
  void put_recording(const RecordingRecord& recording);
  void remove_recording(const RecordingRecord& recording);

  /// Applies max_recording_count, and returns those that are being recorded or deleted.
  std::vector<RecordingRecord> collect_unfinished();
  /// Throws std::invalid_argument.
  nlohmann::json list_recordings(const ListQuery& query,
                                 const std::function<nlohmann::json(const RecordingRecord&)>& describe) const;

 private:
  IntentStore& intents_;
  std::function<Duration()> get_unix_time_;
};

nlohmann::json format_recording(const RecordingRecord& recording);

}  // namespace tracksplit
