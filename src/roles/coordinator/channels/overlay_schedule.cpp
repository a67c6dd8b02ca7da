#include "roles/coordinator/channels/overlay_schedule.h"

#include "base/core/cue.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr std::array<const char*, 2> overlay_keys{"overlay_text", "overlay_image"};
constexpr size_t max_history_size = 16;
/// A takeover processes the frames of this time again.
constexpr Duration history_retention = 10s;
/// The slowest output is behind the input, from which a cue's lead counts, by the output delay at most.
constexpr Duration max_lead = max_cue_lead + 60s;

SourceTime get_end_time(const json& entry) {
  return SourceTime(Duration(entry.at("until_us").get<int64_t>()));
}

}  // namespace

OverlayTiming take_overlay_timing(json& patch, std::optional<SourceTime> output_time) {
  require_condition(!patch.contains(overlay_history_key), "{} is set by the cluster; use at_us",
                    overlay_history_key);
  if (!patch.contains("at_us")) return {.output_time = output_time};
  const json at_us = patch["at_us"];
  patch.erase("at_us");
  for (const auto& [key, value] : patch.items()) {
    require_condition(std::ranges::count(overlay_keys, key) != 0,
                      "at_us applies only to overlay_text and overlay_image, not to {:?}", key);
  }
  require_condition(output_time.has_value(), "at_us needs a live channel with output");
  const int64_t first_us = output_time->time_since_epoch().count();
  const int64_t last_us = first_us + max_lead.count();
  require_condition(at_us.is_number_integer() && at_us.get<double>() >= static_cast<double>(first_us) &&
                        at_us.get<double>() <= static_cast<double>(last_us),
                    "at_us must be an integer from {}, which the output has reached, to {}", first_us,
                    last_us);
  return {SourceTime(Duration(at_us.get<int64_t>())), output_time};
}

std::string add_overlay_history(const StageConfig& stage, const std::string& parameters,
                                const OverlayTiming& timing) {
  const json previous = stage.parameters.empty() ? json::object() : json::parse(stage.parameters);
  if (!timing.change_time && !previous.contains(overlay_history_key)) return parameters;
  json next = json::parse(parameters);
  json replaced = json::object();
  for (const char* key : overlay_keys) {
    if (previous.value(key, json()) != next.value(key, json())) replaced[key] = previous.value(key, json(""));
  }

  json history = json::array();
  for (json entry : previous.value(overlay_history_key, json::array())) {
    // A change without a time also cancels the scheduled ones of its keys.
    for (const char* key : overlay_keys) {
      if (!timing.change_time && replaced.contains(key)) entry.erase(key);
    }
    if (entry.size() > 1 && get_end_time(entry) + history_retention > timing.output_time)
      history.push_back(std::move(entry));
  }
  if (timing.change_time && !replaced.empty()) {
    require_condition(history.empty() || get_end_time(history.back()) <= *timing.change_time,
                      "at_us is before a change that is already scheduled; schedule changes in their order");
    require_condition(history.size() < max_history_size, "{} overlay changes are scheduled or recent",
                      max_history_size);
    replaced["until_us"] = timing.change_time->time_since_epoch().count();
    history.push_back(std::move(replaced));
  }
  if (!history.empty()) next[overlay_history_key] = std::move(history);
  return next.dump();
}

}  // namespace tracksplit
