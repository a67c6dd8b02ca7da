#include "app/config/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "app/config/pipeline_config.h"
#include "base/core/usable_cores.h"
#include "roles/coordinator/pipelines/builtin_pipelines.h"

namespace tracksplit {
namespace {

constexpr int64_t mebibyte = 1 << 20;

void read_mebibytes(const ConfigTable& table, std::string_view key, uint64_t& size, int64_t min,
                    int64_t max) {
  uint64_t mebibyte_count = 0;
  if (table.read(key, mebibyte_count, min, max)) size = mebibyte_count * mebibyte;
}

void read_base_urls(const ConfigTable& table, std::string_view key, std::vector<std::string>& urls,
                    const std::vector<std::string>& prefixes) {
  table.read(key, urls);
  for (std::string& url : urls) {
    if (url.ends_with('/')) url.pop_back();
    if (std::ranges::none_of(prefixes, [&](const std::string& prefix) { return url.starts_with(prefix); }))
      table.reject_key(key, fmt::format("{:?} starts with none of {}", url, fmt::join(prefixes, " ")));
  }
}

void read_policy(const ConfigTable& table, ClusterPolicy& policy) {
  read_base_urls(table, "ingest_urls", policy.ingest_urls,
                 {"rtmp://", "rtmps://", "srt://", "http://", "https://"});
  read_base_urls(table, "playback_urls", policy.playback_urls, {"http://", "https://"});
  table.read("retention_s", policy.retention, 1ms);
  table.read("payload_copies", policy.payload_copy_count, min_payload_copy_count, max_payload_copy_count);
  read_mebibytes(table, "max_delay_memory_mib", policy.max_delay_memory_size, 64, 1 << 20);
  table.read("headroom_fraction", policy.headroom.fraction, 0, 0.9);
  table.read("spare_nodes", policy.headroom.spare_node_count, 1, 1000);
  table.read("spare_zones", policy.headroom.spare_zone_count, 0, 1000);
  table.read("max_node_utilization", policy.headroom.max_node_utilization, 0.1,
             HeadroomPolicy().max_node_utilization);
  table.read("repair_delay_s", policy.repair_delay, 100ms);
  table.read("lost_timeout_s", policy.lost_timeout, 1s);
  if (policy.lost_timeout < policy.repair_delay)
    table.reject_key("lost_timeout_s", "must be at least repair_delay_s");
}

void read_storage(const ConfigTable& table, WriteAheadLogOptions& options) {
  read_mebibytes(table, "segment_size_mib", options.segment_size, 1, 128);
  table.read("min_commit_interval_ms", options.min_commit_interval, 0us, 1s);
  table.read("small_commit_interval_ms", options.small_commit_interval, 0us, 1s);
  read_mebibytes(table, "max_unsynced_mib", options.max_unsynced_size, 1, 1 << 16);
  read_mebibytes(table, "min_free_mib", options.min_free_size, 0, 1 << 30);
}

void read_event_loops(const ConfigTable& root, std::map<Role, EventLoopOptions>& loops) {
  constexpr std::pair<Role, const char*> tables[] = {{Role::coordinator, "coordinator"},
                                                     {Role::ingest, "ingest"},
                                                     {Role::merger, "merger"},
                                                     {Role::video_processor, "processor"},
                                                     {Role::audio_processor, "processor"},
                                                     {Role::edge, "edge"}};
  for (const auto& [role, name] : tables) {
    // An ingest gets one event for each unit. The other roles get the batches that it and the stages form.
    if (role != Role::coordinator && role != Role::edge)
      loops[role].batch_interval = role == Role::ingest ? 2ms : 750us;
    root.get_table(name).read("batch_interval_ms", loops[role].batch_interval, 0us, 20ms);
  }
  // Fewer wake-ups take under 5% of a core, which does not justify an ingest's longer interval.
  loops[Role::ingest].min_batch_event_count = 10;
  EventLoopOptions& edge = loops[Role::edge];
  edge.priority = CorePriority::foreground;
  // An edge reaches its default limits on viewers and connections with fewer cores than this.
  constexpr unsigned max_default_thread_count = 16;
  edge.write_thread_count = edge.handshake_thread_count =
      std::min(count_usable_cores(), max_default_thread_count);
  root.get_table("edge").read("write_thread_count", edge.write_thread_count, 1, 64);
  root.get_table("edge").read("request_thread_count", edge.handshake_thread_count, 1, 64);
}

void read_edge(const ConfigTable& table, EdgeOptions& options) {
  table.read("max_viewer_count", options.max_viewer_count, 1);
  table.read("early_release_viewer_count", options.early_release_viewer_count);
  table.read("write_interval_ms", options.write_interval, 0us, max_write_interval);
  table.read("max_adaptive_write_interval_ms", options.max_adaptive_write_interval, 0us,
             adaptive_write_interval_limit);
  table.read("congestion_control", options.transport.congestion_control);
  table.read("http_congestion_control", options.http_transport.congestion_control);
  table.read("cache_duration_s", options.cache_duration, 1s, 60s);
  table.read("max_replay_count", options.max_replay_count, 1, 4096);
  table.read("max_direct_edge_count", options.max_direct_edge_count, 1);
  table.read("relay_fanout", options.relay_fanout, 2, 64);
  table.read("spread_viewer_count", options.spread_viewer_count, 1);
  table.read("spread_mbit_s", options.spread_mbit_s, 1);
  table.read("max_hls_stream_count", options.max_hls_stream_count, 1);
  table.read("max_http_connection_count", options.max_http_connection_count, 1);
  table.read("drain_duration_s", options.drain_duration, 0us, 600s);
}

void read_security(const ConfigTable& table, SecurityConfig& security) {
  table.read("client_tls", security.is_client_tls_enabled);
  if (table.read("client_certificate", security.client_certificate) !=
      table.read("client_key", security.client_key)) {
    table.reject_key("", "client_certificate and client_key must be given together");
  }
  table.read("require_playback_tokens", security.requires_playback_tokens);
  table.read("require_sandbox", security.requires_sandbox);
}

void read_publish_policy(const ConfigTable& table, const std::vector<PipelineConfig>& pipelines,
                         PublishPolicy& policy) {
  std::string name = make_media_pipeline().name;
  const bool has_name = table.read("publish_pipeline", name);
  const auto pipeline = std::ranges::find_if(pipelines, [&](const PipelineConfig& candidate) {
    return candidate.format == MediaFormat::h264_aac && candidate.name == name &&
           (has_name || blurs_faces(candidate));
  });
  if (pipeline != pipelines.end()) {
    policy.settings = {pipeline->name, pipeline->languages};
  } else if (has_name) {
    table.reject_key("publish_pipeline", "no pipeline of format h264_aac has this name");
  }
  for (const PipelineConfig& candidate : pipelines)
    policy.default_languages[candidate.name] = candidate.languages;
  table.read("max_video_kbps", policy.max_kbps.video, 1);
  table.read("max_audio_kbps", policy.max_kbps.audio, 1);
}

void read_ingest(const ConfigTable& table, IngestOptions& options) {
  table.read("max_connection_count", options.max_connection_count, 1);
  // Configurations of releases up to 0.4.0 may set it.
  Duration unused_timeout{};
  table.read("quorum_loss_timeout_s", unused_timeout, 1s);
  table.read("ack_batching_utilization", options.ack_batching_utilization, 0, 1);
}

void read_processor(const ConfigTable& table, ThreadPoolOptions& options) {
  table.read("completion_interval_us", options.completion_interval, 1us, 20ms);
  table.read("busy_completion_interval_us", options.busy_completion_interval, 0us, 20ms);
  table.read("inline_budget_us", options.inline_budget, 0us, 5ms);
}

void read_duplicates(const ConfigTable& table, DuplicateOptions& options) {
  table.read("max_count", options.max_count);
  table.read("min_viewer_count", options.min_viewer_count, 1);
  table.read("min_viewers_per_core", options.min_viewers_per_core);
}

void read_webhook(const ConfigTable& table, WebhookConfig& webhook) {
  if (table.read("url", webhook.url) != table.read("secret_file", webhook.secret_file))
    table.reject_key("", "url and secret_file must be given together");
  table.read("ca_file", webhook.ca_file);
}

S3StoreConfig read_s3_store(const ConfigTable& table) {
  S3StoreConfig store;
  if (!table.read("bucket_url", store.bucket_url)) table.reject_key("", "expected directory or bucket_url");
  if (store.bucket_url.ends_with('/')) store.bucket_url.pop_back();
  if (!std::regex_match(store.bucket_url, std::regex(R"(https?://[\w.:\[\]-]+(/[\w.-]+)?)")))
    table.reject_key("bucket_url", "expected https://BUCKET.HOST or https://HOST/BUCKET");
  if (table.read("prefix", store.prefix) && !store.prefix.ends_with('/')) store.prefix += '/';
  if (!std::regex_match(store.prefix, std::regex(R"((\w[\w.-]*/)*)")))
    table.reject_key("prefix", "expected a relative path of letters, digits, '-', '_' and '.'");
  table.read("region", store.region);
  if (!table.read("credentials_file", store.credentials_file))
    table.reject_key("", "bucket_url needs credentials_file");
  table.read("ca_file", store.ca_file);
  return store;
}

void read_exports(const ConfigTable& root, Config& config) {
  ExportPolicy& policy = config.policy.exports;
  const ConfigTable recording = root.get_table("recording");
  recording.read("max_backlog_s", policy.max_backlog, 10s, 1h);
  const ConfigTable stores = recording.get_table("stores");
  policy.stores = stores.get_keys();
  for (const std::string& name : policy.stores) {
    const ConfigTable table = stores.get_table(name);
    if (std::string path; table.read("directory", path)) {
      if (!path.starts_with('/')) table.reject_key("directory", "expected an absolute path");
      config.stores[name] = DirectoryStoreConfig{path};
    } else {
      config.stores[name] = read_s3_store(table);
    }
  }
  root.get_table("push").read("allowed_hosts", policy.push_hosts);
  root.get_table("push").read("ca_file", config.push_ca_file);
}

void read_links(const ConfigTable& table, LinkOptions& options) {
  table.read("heartbeat_interval_ms", options.heartbeat_interval, 1ms, 10s);
  table.read("silence_timeout_ms", options.silence_timeout, 2ms, 60s);
  table.read("close_timeout_ms", options.close_timeout, 2ms, 600s);
  if (options.silence_timeout < 2 * options.heartbeat_interval) {
    table.reject_key("silence_timeout_ms", "must be at least twice heartbeat_interval_ms");
  }
  if (options.close_timeout < options.silence_timeout) {
    table.reject_key("close_timeout_ms", "must be at least silence_timeout_ms");
  }
}

}  // namespace

Config read_config(const ConfigTable& root) {
  Config config;
  read_policy(root.get_table("cluster"), config.policy);
  config.policy.pipelines = read_pipelines(root);
  config.policy.parse_pipeline = [](const std::string& text) { return parse_pipeline(text, "pipeline"); };
  read_storage(root.get_table("storage"), config.storage);
  read_event_loops(root, config.event_loops);
  read_edge(root.get_table("edge"), config.edge);
  read_security(root.get_table("security"), config.security);
  read_publish_policy(root.get_table("security"), config.policy.pipelines, config.ingest.publish_policy);
  read_ingest(root.get_table("ingest"), config.ingest);
  read_processor(root.get_table("processor"), config.processor);
  read_duplicates(root.get_table("duplicates"), config.duplicates);
  read_links(root.get_table("links"), config.links);
  read_webhook(root.get_table("webhook"), config.webhook);
  read_exports(root, config);
  root.reject_unknown_keys();
  return config;
}

}  // namespace tracksplit
