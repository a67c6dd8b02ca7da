#include "bench/node_config.h"

#include <toml++/toml.h>

#include <sstream>

#include "app/config/config.h"
#include "bench/report.h"

namespace tracksplit::bench {
namespace {

toml::table make_work_table(const SyntheticWork& work, Source source) {
  toml::table table{{"seed", static_cast<int64_t>(work.seed)},
                    {"cpu_us", work.cpu.count()},
                    {"delay_ms", to_milliseconds(work.delay)},
                    {"startup_ms", to_milliseconds(work.startup)},
                    {"jitter_ms", to_milliseconds(work.jitter)},
                    {"burst_delay_ms", to_milliseconds(work.burst_delay)},
                    {"burst_duration_ms", to_milliseconds(work.burst_duration)},
                    {"burst_mean_interval_s", to_seconds(work.burst_mean_interval)}};
  // Released servers reject these keys.
  if (work.has_lower_renditions) table.insert("lower_renditions", true);
  if (work.sentence_duration > 0us) {
    table.insert("sentence_duration_ms", to_milliseconds(work.sentence_duration));
    table.insert("sentence_interval_ms", to_milliseconds(work.sentence_interval));
  }
  if (work.has_sentences()) table.insert("sentence_latency_ms", to_milliseconds(work.sentence_latency));
  if (source == Source::video) table.insert("decode_cpu_us", work.decode_cpu.count());
  return table;
}

toml::table& get_section(toml::table& config, std::string_view name) {
  return *config.emplace<toml::table>(name).first->second.as_table();
}

}  // namespace

std::string make_node_config(const Scenario& scenario, const std::string& base_path) {
  toml::table config;
  if (!base_path.empty()) {
    const std::string base_text = read_config_file(base_path);
    // This reports a mistake with its line in the user's file.
    read_config(ConfigTable::parse_text(base_text, base_path));
    config = toml::parse(base_text);
  }
  get_section(config, "cluster").insert_or_assign("retention_s", to_seconds(scenario.cluster.retention));
  if (const auto count = scenario.cluster.payload_copy_count)
    get_section(config, "cluster").insert_or_assign("payload_copies", *count);
  if (const auto count = scenario.cluster.early_release_viewer_count)
    get_section(config, "edge").insert_or_assign("early_release_viewer_count", *count);
  if (scenario.cluster.edge_write_interval > 0us) {
    get_section(config, "edge")
        .insert_or_assign("write_interval_ms", to_milliseconds(scenario.cluster.edge_write_interval));
  }
  config.insert_or_assign(
      "work", toml::table{{"video", make_work_table(scenario.work.video, Source::video)},
                          {"denoise", make_work_table(scenario.work.denoise, Source::audio)},
                          {"captions", make_work_table(scenario.work.captions, Source::audio)},
                          {"translate", make_work_table(scenario.work.translate, Source::audio)}});
  for (const ChannelGroup& group : scenario.channels) {
    if (std::ranges::count(group.languages, original_language) != 0)
      get_section(config, "work").insert_or_assign("original_output", true);
  }
  std::ostringstream text;
  text << toml::toml_formatter(config, toml::format_flags::none) << '\n';
  read_config(ConfigTable::parse_text(text.str(), "node configuration of the scenario"));
  return text.str();
}

}  // namespace tracksplit::bench
