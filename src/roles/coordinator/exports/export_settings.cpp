#include "roles/coordinator/exports/export_settings.h"

#include <fmt/ranges.h>

#include <regex>

#include "roles/coordinator/cluster_policy.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr int64_t max_dvr_window_s = 86'400;
constexpr size_t max_push_count = 8;
constexpr size_t max_url_size = 1024;
constexpr std::string_view hidden_key = "***";

struct PushUrl {
  std::string host;
  /// With the port, if the URL has one.
  std::string authority;
  std::string text_without_key;
};

/// No user name is allowed, so the host is the one that libavformat dials.
std::optional<PushUrl> parse_push_url(const std::string& url) {
  static const std::regex pattern(R"((rtmps?://(([A-Za-z0-9.-]+)(?::[0-9]{1,5})?)/(?:[\w.-]+/)?)[!-~]+)");
  std::smatch match;
  if (url.size() > max_url_size || !std::regex_match(url, match, pattern)) return std::nullopt;
  return PushUrl{match[3], match[2], match[1].str().append(hidden_key)};
}

std::string hide_stream_key(const std::string& url) {
  return parse_push_url(url).value_or(PushUrl{}).text_without_key;
}

void require_keys(const json& object, std::initializer_list<std::string_view> keys) {
  require_condition(object.is_object(), "expected an object with the keys {}", fmt::join(keys, ", "));
  for (const auto& [key, value] : object.items()) {
    require_condition(std::ranges::count(keys, key) != 0, "unknown key {:?}; expected {}",
                      key.substr(0, max_identifier_size), fmt::join(keys, ", "));
  }
}

std::string read_text(const json& object, const char* key) {
  const json value = object.value(key, json(""));
  require_condition(value.is_string(), "\"{}\" must be a string", key);
  return value.get<std::string>();
}

ExportSettings::Recording read_recording(const json& value) {
  require_keys(value, {"destination", "replay"});
  const json replay = value.value("replay", json(true));
  require_condition(replay.is_boolean(), R"("replay" must be true or false)");
  return {read_text(value, "destination"), replay.get<bool>()};
}

std::map<std::string, PushTask> read_outputs(const json& value) {
  require_condition(value.is_object() && value.size() <= max_push_count,
                    R"(expected up to {} named outputs, as in {{"NAME": {{"url": "rtmp://..."}}}})",
                    max_push_count);
  std::map<std::string, PushTask> outputs;
  for (const auto& [name, output] : value.items()) {
    validate_name("output name", name, max_identifier_size, "-_");
    require_keys(output, {"url", "language"});
    outputs[name] = {read_text(output, "url"), read_text(output, "language")};
  }
  return outputs;
}

void complete_recording(ExportSettings::Recording& recording, const std::vector<std::string>& stores) {
  require_condition(!stores.empty(), R"("recording": the configuration has no [recording.stores.NAME])");
  if (recording.destination.empty()) recording.destination = stores.size() == 1 ? stores.front() : "default";
  require_condition(std::ranges::count(stores, recording.destination) != 0,
                    R"("recording": "destination" must name a configured store: {})",
                    fmt::join(stores, ", "));
}

}  // namespace

bool read_export_key(const std::string& key, const json& value, ExportSettings& settings) {
  if (key == "recording") {
    if (!value.is_null()) settings.recording = read_recording(value);
  } else if (key == "dvr_window_s") {
    require_condition(value.is_number_integer() && value >= 0 && value <= max_dvr_window_s,
                      "expected an integer from 0 to {}", max_dvr_window_s);
    settings.dvr_window = value.get<int64_t>() * 1s;
  } else if (key == "outputs") {
    settings.outputs = read_outputs(value);
  } else {
    return false;
  }
  return true;
}

void write_export_keys(const ExportSettings& settings, json& document) {
  const auto& recording = settings.recording;
  document["recording"] =
      recording ? json{{"destination", recording->destination}, {"replay", recording->has_replay}} : json();
  document["dvr_window_s"] = settings.dvr_window / 1s;
  document["outputs"] = json::object();
  for (const auto& [name, push] : settings.outputs)
    document["outputs"][name] = {{"url", push.url}, {"language", push.language}};
}

void hide_stream_keys(json& document) {
  for (json& output : document["outputs"]) output["url"] = hide_stream_key(output["url"]);
}

void restore_stream_keys(ExportSettings& settings, const ExportSettings& stored) {
  for (auto& [name, push] : settings.outputs) {
    const auto known = stored.outputs.find(name);
    if (known != stored.outputs.end() && push.url == hide_stream_key(known->second.url))
      push.url = known->second.url;
  }
}

void complete_export_settings(ExportSettings& settings, const ExportPolicy& policy,
                              const std::vector<std::string>& languages) {
  if (settings.recording) complete_recording(*settings.recording, policy.stores);
  require_condition(settings.recording || settings.dvr_window == 0s, R"("dvr_window_s": needs "recording")");
  for (const auto& [name, push] : settings.outputs) {
    const std::optional<PushUrl> url = parse_push_url(push.url);
    require_condition(url && !push.url.ends_with(hidden_key),
                      R"("outputs": {:?} needs a "url" like rtmps://HOST/APP/STREAM_KEY, of up to {} bytes)",
                      name, max_url_size);
    require_condition(is_push_allowed(push, policy),
                      R"("outputs": push.allowed_hosts of the configuration lacks {:?})", url->authority);
    if (push.language.empty() || push.language == original_language) continue;
    validate_name("language", push.language, max_identifier_size, "-_");
    require_condition(languages.empty() || std::ranges::count(languages, push.language) != 0,
                      R"("outputs": the show has no language {:?})", push.language);
  }
}

bool is_push_allowed(const PushTask& push, const ExportPolicy& policy) {
  const std::optional<PushUrl> url = parse_push_url(push.url);
  return url && std::ranges::any_of(policy.push_hosts, [&](const std::string& allowed) {
           return allowed == "*" || allowed == url->host || allowed == url->authority;
         });
}

}  // namespace tracksplit
