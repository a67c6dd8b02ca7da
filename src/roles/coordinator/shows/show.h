#pragma once

#include <nlohmann/json.hpp>

#include "base/core/channel_config.h"
#include "roles/coordinator/exports/export_settings.h"
#include "roles/coordinator/metadata/intent_store.h"

namespace tracksplit {

inline constexpr std::string_view show_key_prefix = "show/";

/// What an operator has decided for every broadcast of a name. docs/integrating/shows.md describes the
/// fields.
struct Show {
  ChannelSettings settings;
  int16_t priority = 0;
  /// Null keeps the pipeline's value.
  nlohmann::json blur;
  nlohmann::json glossary;
  /// A JSON merge patch for each stage, by its name.
  nlohmann::json parameters = nlohmann::json::object();
  ExportSettings exports;
  /// The timestamp of its record; zero until it is stored.
  uint64_t version = 0;
};

/// Ignores the fields that only responses have. Throws std::invalid_argument that names an unknown or invalid
/// key.
Show parse_show(const nlohmann::json& document);
/// Returns the fields that parse_show reads.
nlohmann::json format_show(const Show& show);

std::string make_show_key(std::string_view name);
/// `record` must have a value. Skips the keys that a later release has added.
Show decode_show(const IntentRecord& record);
std::optional<Show> find_show(const IntentStore& intents, std::string_view name);

}  // namespace tracksplit
