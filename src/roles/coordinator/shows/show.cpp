#include "roles/coordinator/shows/show.h"

#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

using nlohmann::json;

/// A client may send back a document that it has read.
constexpr std::array<std::string_view, 8> response_keys{"name",    "version", "state",    "incarnation",
                                                        "pending", "ingest",  "playback", "exports"};

int64_t read_integer(const json& value, int32_t min, int32_t max) {
  require_condition(value.is_number_integer() && value.get<double>() >= min && value.get<double>() <= max,
                    "expected an integer from {} to {}", min, max);
  return value.get<int64_t>();
}

bool has_only_strings(const json& values) {
  return std::all_of(values.begin(), values.end(), [](const json& value) { return value.is_string(); });
}

bool is_region(const json& region) {
  const auto is_fraction = [&](const char* key) {
    return region.contains(key) && region[key].is_number() && region[key] >= 0 && region[key] <= 1;
  };
  return region.is_object() && region.size() == 4 &&
         std::ranges::all_of(std::array{"x", "y", "width", "height"}, is_fraction) && region["width"] > 0 &&
         region["height"] > 0;
}

// A stage that rejects its parameters gives no picture, so an error must show when the show is stored.
void validate_blur(const json& blur) {
  require_condition(
      blur == "all" || blur == "off" ||
          (blur.is_object() && blur.size() == 1 && is_region(blur.value("except", json()))),
      R"(expected "all", "off", or {{"except": {{"x", "y", "width", "height"}}}} with fractions from 0 to 1)");
}

void validate_glossary(const json& glossary) {
  const auto is_entry = [](const json& entry) {
    const json term = entry.is_object() ? entry.value("term", json()) : entry;
    json texts = entry;
    if (entry.contains("heard_as") && has_only_strings(entry["heard_as"])) texts.erase("heard_as");
    return term.is_string() && !term.get_ref<const std::string&>().empty() && has_only_strings(texts);
  };
  require_condition(
      glossary.is_array() && std::all_of(glossary.begin(), glossary.end(), is_entry),
      R"(expected an array of terms, or of objects with a "term" and a text for each language)");
}

/// Returns false for an unknown key.
bool read_key(const std::string& key, const json& value, Show& show) {
  if (key == "pipeline") {
    require_condition(value.is_string(), "expected a string");
    show.settings.pipeline = value.get<std::string>();
  } else if (key == "languages") {
    require_condition(value.is_array() && has_only_strings(value), "expected an array of strings");
    show.settings.languages = value.get<std::vector<std::string>>();
  } else if (key == "playout_delay_ms") {
    show.settings.playout_delay = read_integer(value, 0, INT32_MAX) * 1ms;
  } else if (key == "priority") {
    show.priority = static_cast<int16_t>(read_integer(value, INT16_MIN, INT16_MAX));
  } else if (key == "blur") {
    show.blur = value;
  } else if (key == "glossary") {
    show.glossary = value;
  } else if (key == "parameters") {
    require_condition(value.is_object() && std::all_of(value.begin(), value.end(),
                                                       [](const json& stage) { return stage.is_object(); }),
                      "expected an object with an object for each stage");
    show.parameters = value;
  } else {
    return read_export_key(key, value, show.exports);
  }
  return true;
}

}  // namespace

Show parse_show(const json& document) {
  Show show;
  const json known_keys = format_show(show);
  for (const auto& [key, value] : document.items()) {
    if (std::ranges::count(response_keys, key) != 0 || (value.is_null() && known_keys.contains(key)))
      continue;
    try {
      require_condition(read_key(key, value, show), "unknown key");
      if (key == "blur") validate_blur(value);
      if (key == "glossary") validate_glossary(value);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{:?}: {}", key.substr(0, max_identifier_size), error.what()));
    }
  }
  return show;
}

json format_show(const Show& show) {
  json document;
  document["pipeline"] = show.settings.pipeline;
  document["languages"] = show.settings.languages;
  document["playout_delay_ms"] = show.settings.playout_delay / 1ms;
  document["priority"] = show.priority;
  document["blur"] = show.blur;
  document["glossary"] = show.glossary;
  document["parameters"] = show.parameters;
  write_export_keys(show.exports, document);
  return document;
}

std::string make_show_key(std::string_view name) { return std::string(show_key_prefix).append(name); }

Show decode_show(const IntentRecord& record) {
  Show show{.version = record.timestamp};
  const json document = json::parse(record.value.value());
  for (const auto& [key, value] : document.items()) read_key(key, value, show);
  return show;
}

std::optional<Show> find_show(const IntentStore& intents, std::string_view name) {
  const IntentRecord* record = intents.find_value(make_show_key(name));
  return record == nullptr ? std::nullopt : std::optional(decode_show(*record));
}

}  // namespace tracksplit
