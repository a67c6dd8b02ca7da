#include "bench/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "app/config/pipeline_config.h"
#include "bench/report.h"

namespace tracksplit::bench {
namespace {

constexpr int64_t max_node_count = 1000;
constexpr int64_t max_group_channel_count = 100'000;
constexpr int64_t max_group_viewer_count = 100'000'000;
constexpr int64_t max_frames_per_second = 1000;

/// Reads a key that has no effect when it is omitted.
template <class Value, class... Limits>
void read_optional(const ConfigTable& table, std::string_view key, std::optional<Value>& value,
                   Limits... limits) {
  if (Value present{}; table.read(key, present, limits...)) value = present;
}

/// Returns the index of the key's value in `choices`.
template <class Choices>
std::optional<size_t> read_choice(const ConfigTable& table, std::string_view key, const Choices& choices) {
  std::string value;
  if (!table.read(key, value)) return std::nullopt;
  const auto choice = std::ranges::find(choices, value);
  if (choice == choices.end())
    table.reject_key(key, fmt::format("is {:?}; expected one of {}", value, fmt::join(choices, ", ")));
  return choice - choices.begin();
}

bool has_key(const ConfigTable& table, std::string_view key) {
  return std::ranges::count(table.get_keys(), key) != 0;
}

void read_mebibytes(const ConfigTable& table, std::string_view key, uint64_t& size, int64_t minimum) {
  if (table.read(key, size, minimum, 1 << 30)) size <<= 20;
}

void read_cluster(const ConfigTable& table, ClusterSpec& cluster) {
  for (size_t role = 0; role < role_names.size(); ++role) {
    const int64_t minimum = get_processor_pool(static_cast<Role>(role)) ? 0 : 1;
    table.read(fmt::format("{}s", role_names[role]), cluster.node_counts[role], minimum, max_node_count);
    table.get_table("pinned_cores").read(role_names[role], cluster.pinned_core_counts[role], 1, 1024);
  }
  table.read("tls", cluster.has_tls);
  table.read("zones", cluster.zones, 1, max_node_count);
  table.read("retention_s", cluster.retention, 1ms);
  read_optional(table, "payload_copies", cluster.payload_copy_count, min_payload_copy_count,
                max_payload_copy_count);
  read_optional(table, "processor_cores", cluster.processor_cores, 1, 1024);
  read_optional(table, "video_tracks_per_node", cluster.tracks_per_node.video, 1, 1'000'000);
  read_optional(table, "audio_tracks_per_node", cluster.tracks_per_node.audio, 1, 1'000'000);
  read_optional(table, "early_release_viewer_count", cluster.early_release_viewer_count, 0, 1'000'000);
  table.read("edge_write_interval_ms", cluster.edge_write_interval, 0us, 500ms);
  read_mebibytes(table, "merger_disk_mib", cluster.merger_disk_size, 1);
}

std::optional<FrameRate> read_frame_rate(const ConfigTable& table, std::string_view key) {
  std::string text;
  if (!table.read(key, text)) return std::nullopt;
  const auto parse_term = [](std::string_view digits) {
    int32_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
    return error == std::errc() && end == digits.end() ? value : 0;
  };
  const size_t separator = text.find('/');
  const FrameRate rate{parse_term(text.substr(0, separator)),
                       separator == std::string::npos ? 1 : parse_term(text.substr(separator + 1))};
  if (rate.numerator <= 0 || rate.numerator > rate.denominator * max_frames_per_second ||
      rate.denominator * 1s > rate.numerator * max_unit_duration) {
    table.reject_key(
        key, fmt::format(R"(is {:?}; expected a rational from 1/10 to {}/1, such as "30000/1001")", text,
                         max_frames_per_second));
  }
  return rate;
}

template <class Group>
void read_schedule(const ConfigTable& table, Group& group, int64_t max_count) {
  table.read("count", group.count, 0, max_count);
  table.read("start_s", group.start);
  table.read("ramp_s", group.ramp);
  read_optional(table, "stop_s", group.stop);
  if (group.stop && *group.stop <= group.start) table.reject_key("stop_s", "must be greater than start_s");
}

ChannelGroup read_channel_group(const ConfigTable& table) {
  ChannelGroup group;
  read_schedule(table, group, max_group_channel_count);
  table.read("may_be_refused", group.may_be_refused);
  table.read("priority", group.priority, INT16_MIN, INT16_MAX);
  table.read("languages", group.languages);
  const std::set<std::string> distinct_languages(group.languages.begin(), group.languages.end());
  if (group.languages.empty() || group.languages.size() > max_output_count ||
      distinct_languages.size() != group.languages.size() || distinct_languages.contains("")) {
    table.reject_key("languages",
                     fmt::format("must have 1 to {} distinct, non-empty names", max_output_count));
  }
  group.frame_rate = read_frame_rate(table, "frame_rate").value_or(group.frame_rate);
  group.declared_frame_rate = read_frame_rate(table, "declared_frame_rate");
  read_optional(table, "declared_video_kbps", group.declared_video_kbps, 0.001, 1e6);
  read_optional(table, "restart_s", group.restart, 1ms);
  group.restart_frame_rate = read_frame_rate(table, "restart_frame_rate");
  if (group.restart_frame_rate && !group.restart)
    table.reject_key("restart_frame_rate", "requires restart_s");
  table.read("video_kbps", group.kbps.video, 0.001, 1e6);
  table.read("audio_kbps", group.kbps.audio, 0.001, 1e5);
  table.read("keyframe_interval_ms", group.keyframe_interval, 1ms);
  table.read("keyframe_size_ratio", group.keyframe_size_ratio, 0.001, 1e4);
  table.read("keyframes_aligned", group.keyframes_aligned);
  table.read("audio_packet_ms", group.audio_packet_duration, 1ms, max_unit_duration);
  constexpr int64_t max_first_timestamp_us = (max_timestamp_magnitude - 48h).count();
  int64_t first_timestamp_us = 0;
  table.read("first_timestamp_us", first_timestamp_us, -max_first_timestamp_us, max_first_timestamp_us);
  group.first_timestamp = Duration(first_timestamp_us);
  table.read("clock_drift_ppm", group.clock_drift_ppm, -5e5, 5e5);
  table.read("send_jitter_ms", group.send_jitter, 0us, 1min);
  table.read("playout_delay_ms", group.playout_delay, 0us, 1h);
  table.read("cue_interval_frames", group.cue_interval_frames, 0, 1'000'000);
  table.read("audio_send_lag_ms", group.audio_send_lag, -1h, 1h);
  return group;
}

void read_work(const ConfigTable& table, WorkSpec& work) {
  read_synthetic_work(table.get_table("video"), Source::video, work.video);
  read_synthetic_work(table.get_table("denoise"), Source::audio, work.denoise);
  read_synthetic_work(table.get_table("captions"), Source::audio, work.captions);
  read_synthetic_work(table.get_table("translate"), Source::audio, work.translate);
}

ViewerGroup read_viewer_group(const ConfigTable& table, const Scenario& scenario) {
  ViewerGroup group;
  read_schedule(table, group, max_group_viewer_count);
  table.read("zipf_exponent", group.zipf_exponent, 0, 20);
  read_optional(table, "channel", group.channel, 0, scenario.get_channel_count() - 1);
  if (table.read("language_weights", group.language_weights, 0, 1e12) &&
      std::ranges::none_of(group.language_weights, [](double weight) { return weight > 0; })) {
    table.reject_key("language_weights", "must have a positive weight");
  }
  read_optional(table, "mean_session_s", group.mean_session, 1ms);
  read_optional(table, "read_kbps", group.read_kbps, 0.0, 1e9);
  table.read("browser", group.is_browser);
  table.read("link_kbps", group.link_kbps, 0, 1e9);
  table.read("link_step_s", group.link_step, 1ms);
  if (group.is_adaptive() && (group.is_browser || group.read_kbps))
    table.reject_key("link_kbps", "cannot be combined with browser or read_kbps");
  return group;
}

HolderSelector read_holder(const ConfigTable& table, const Scenario& scenario) {
  uint32_t channel = 0;
  if (!table.read("channel", channel, 0, scenario.get_channel_count() - 1))
    table.reject_key("channel", "is required");
  auto group = scenario.channels.begin();
  for (uint32_t member = channel; member >= group->count; ++group) member -= group->count;
  std::vector<std::string> tracks{"video", "denoise", "captions"};
  for (const std::string& language : group->languages) tracks.push_back("translate." + language);
  const auto track = read_choice(table, "track", tracks);
  return {get_channel_name(channel), track ? tracks[*track] : ""};
}

/// Also derives the role from `holder_of`.
void validate_fault(const ConfigTable& table, ScenarioFault& fault) {
  if (fault.targets_publishers) {
    if (fault.action != FaultAction::kill && fault.action != FaultAction::pause) {
      table.reject_key("action", "must be kill or pause for role publisher");
    }
    if (fault.zone_index) table.reject_key("zone", "does not apply to role publisher");
  } else if (fault.holder_of) {
    const std::string& track = fault.holder_of->track;
    const Role role =
        track.empty() ? Role::merger : (track == "video" ? Role::video_processor : Role::audio_processor);
    if (fault.role && fault.role != role) {
      table.reject_key("role", fmt::format("must be {} to match holder_of", role_names[to_integer(role)]));
    }
    fault.role = role;
  } else if (!fault.role && fault.selector == FaultSelector::leader) {
    fault.role = Role::coordinator;
  } else if (!fault.role && (!fault.zone_index || fault.action == FaultAction::add)) {
    table.reject_key("role", "is required");
  }
  if (fault.selector == FaultSelector::leader && fault.role != Role::coordinator) {
    table.reject_key("select", "can be leader only for role coordinator");
  }
  if (fault.is_restart && fault.action != FaultAction::drain)
    table.reject_key("restart", "applies only to action drain");
  if (fault.disk_bandwidth && (fault.action != FaultAction::starve || fault.role != Role::merger)) {
    table.reject_key("disk_mib_s", "applies only to action starve with role merger");
  }
  if ((fault.network_bandwidth || fault.packet_rate) && fault.action != FaultAction::starve) {
    table.reject_key(fault.network_bandwidth ? "network_mbit_s" : "network_packets_s",
                     "applies only to action starve");
  }
  if (fault.action == FaultAction::slow && fault.role && fault.role != Role::merger &&
      !get_processor_pool(fault.role)) {
    table.reject_key("role", "must be a processor or merger for action slow");
  }
}

ScenarioFault read_fault(const ConfigTable& table, const Scenario& scenario) {
  constexpr std::array<std::string_view, 4> selector_names{"random", "busiest", "leader", "all"};
  std::vector<std::string_view> target_names(role_names.begin(), role_names.end());
  target_names.emplace_back("publisher");

  ScenarioFault fault;
  const bool has_time = table.read("at_s", fault.at);
  const auto action = read_choice(table, "action", action_names);
  const auto target = read_choice(table, "role", target_names);
  fault.targets_publishers = target == role_names.size();
  if (target && !fault.targets_publishers) fault.role = static_cast<Role>(*target);
  table.read("count", fault.count, 1, max_group_channel_count);
  fault.selector = static_cast<FaultSelector>(read_choice(table, "select", selector_names).value_or(0));
  if (has_key(table, "holder_of")) fault.holder_of = read_holder(table.get_table("holder_of"), scenario);
  read_optional(table, "zone", fault.zone_index, 0, scenario.cluster.zones - 1);
  read_optional(table, "duration_s", fault.duration);
  read_optional(table, "repeat_every_s", fault.repeat_interval, 10ms);
  table.read("factor", fault.factor, 0.001, 1e6);
  table.read("restart", fault.is_restart);
  table.read("one_way", fault.is_one_way);
  read_mebibytes(table, "free_mib", fault.free_size, 0);
  if (has_key(table, "disk_mib_s")) read_mebibytes(table, "disk_mib_s", fault.disk_bandwidth.emplace(), 1);
  if (double rate = 0; table.read("network_mbit_s", rate, 0.01, 1e6))
    fault.network_bandwidth = static_cast<uint64_t>(rate * 1e6 / 8);
  read_optional(table, "network_packets_s", fault.packet_rate, 10, 1'000'000'000);
  if (!fault.disk_bandwidth && !fault.network_bandwidth && !fault.packet_rate) fault.core_count = 0.1;
  read_optional(table, "cores", fault.core_count, 0.001, 1024.0);
  // An unknown key is reported first: if it is a misspelling, it is also the cause of the missing key.
  table.reject_unknown_keys();
  if (!has_time) table.reject_key("at_s", "is required");
  if (!action) table.reject_key("action", "is required");
  fault.action = static_cast<FaultAction>(*action);
  validate_fault(table, fault);
  return fault;
}

void read_expectations(const ConfigTable& table, const std::string& parent_key,
                       std::vector<Expectation>& expectations) {
  for (const std::string& name : table.get_keys()) {
    const std::string key = parent_key + name;
    const bool has_bound_prefix = key.starts_with("max_") || key.starts_with("min_");
    std::string pointer = has_bound_prefix ? "/" + key.substr(4) : "";
    std::ranges::replace(pointer, '.', '/');
    const ReportEntry entry = has_bound_prefix ? find_report_entry(pointer) : ReportEntry::none;
    if (entry == ReportEntry::number) {
      Expectation& expectation =
          expectations.emplace_back(Expectation{key, pointer, key.starts_with("max_")});
      table.read(name, expectation.limit, -1e18, 1e18);
    } else if (entry == ReportEntry::container) {
      read_expectations(table.get_table(name), key + ".", expectations);
    } else {
      table.reject_key(name, "unknown key; expected max_ or min_ and the name of a number in the report");
    }
  }
}

}  // namespace

bool ChannelGroup::exceeds_reservation() const {
  const Duration shortest_interval =
      std::min(frame_rate.get_duration(), restart_frame_rate.value_or(frame_rate).get_duration());
  return kbps.video > declared_video_kbps.value_or(kbps.video) ||
         shortest_interval < declared_frame_rate.value_or(frame_rate).get_duration();
}

uint32_t Scenario::get_channel_count() const {
  uint32_t count = 0;
  for (const ChannelGroup& group : channels) count += group.count;
  return count;
}

void Scenario::set_seed(uint64_t new_seed) {
  seed = new_seed;
  for (SyntheticWork* stage : {&work.video, &work.denoise, &work.captions, &work.translate})
    stage->seed = seed;
}

Scenario read_scenario(const ConfigTable& root) {
  Scenario scenario;
  root.read("name", scenario.name);
  root.read("seed", scenario.seed);
  root.read("duration_s", scenario.duration, 1ms);
  root.read("warmup_s", scenario.warmup);
  read_cluster(root.get_table("cluster"), scenario.cluster);
  read_work(root.get_table("work"), scenario.work);
  for (const ConfigTable& table : root.get_tables("channels"))
    scenario.channels.push_back(read_channel_group(table));
  if (scenario.get_channel_count() != 0) {
    for (const ConfigTable& table : root.get_tables("viewers"))
      scenario.viewers.push_back(read_viewer_group(table, scenario));
    for (const ConfigTable& table : root.get_tables("faults"))
      scenario.faults.push_back(read_fault(table, scenario));
  } else if (has_key(root, "viewers") || has_key(root, "faults")) {
    root.reject_key("channels", "must define at least one channel");
  }
  read_expectations(root.get_table("expect"), "", scenario.expectations);
  root.reject_unknown_keys();
  if (scenario.name.empty()) root.reject_key("name", "is required");
  if (scenario.get_channel_count() == 0) root.reject_key("channels", "must define at least one channel");
  scenario.set_seed(scenario.seed);
  return scenario;
}

}  // namespace tracksplit::bench
