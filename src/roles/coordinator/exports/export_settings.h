#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "protocol/peer/export_messages.h"

namespace tracksplit {

struct ExportPolicy;

/// The keys "recording", "dvr_window_s" and "outputs" of a show.
struct ExportSettings {
  struct Recording {
    /// The name of a configured store, so that no show chooses a path or a host.
    std::string destination;
    bool has_replay = true;
  };

  std::optional<Recording> recording;
  Duration dvr_window{};
  /// By name.
  std::map<std::string, PushTask> outputs;

  size_t count_exports() const { return outputs.size() + (recording ? 1 : 0); }
};

/// Returns false for another key. Throws std::invalid_argument.
bool read_export_key(const std::string& key, const nlohmann::json& value, ExportSettings& settings);
void write_export_keys(const ExportSettings& settings, nlohmann::json& document);
/// Hides the stream keys in a result of write_export_keys.
void hide_stream_keys(nlohmann::json& document);
/// A client may send back a URL as it has read it, which keeps the key of `stored`.
void restore_stream_keys(ExportSettings& settings, const ExportSettings& stored);
/// Chooses the default destination. Throws std::invalid_argument for what `policy` does not allow.
void complete_export_settings(ExportSettings& settings, const ExportPolicy& policy,
                              const std::vector<std::string>& languages);
bool is_push_allowed(const PushTask& push, const ExportPolicy& policy);

}  // namespace tracksplit
