#include "config/config.h"

namespace tracksplit {
namespace {

void read_links(const ConfigTable& table, LinkOptions& options) {
  table.read("heartbeat_interval_ms", options.heartbeat_interval, 1ms, 10s);
  table.read("silence_timeout_ms", options.silence_timeout, 2ms, 60s);
  table.read("close_timeout_ms", options.close_timeout, 2ms, 600s);
  if (options.silence_timeout < 2 * options.heartbeat_interval) {
    table.reject("silence_timeout_ms", "must be at least twice heartbeat_interval_ms");
  }
  if (options.close_timeout < options.silence_timeout) {
    table.reject("close_timeout_ms", "must be at least silence_timeout_ms");
  }
}

}  // namespace

Config read_config(const ConfigTable& root) {
  Config config;
  read_links(root.get_table("links"), config.links);
  root.reject_unknown_keys();
  return config;
}

}  // namespace tracksplit
