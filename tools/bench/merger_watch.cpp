#include "bench/merger_watch.h"

#include <nlohmann/json.hpp>

#include "base/core/timing.h"

namespace tracksplit::bench {

void MergerWatch::update(const nlohmann::json& status, Duration now) {
  std::map<std::string, std::set<std::string>> listed_channels;
  for (const nlohmann::json& channel : status.at("channels")) {
    for (const nlohmann::json& merger : channel.at("replicas")) {
      if (merger.is_string() && channel.at("state") == "live")
        listed_channels[merger].insert(channel.at("name"));
    }
  }
  for (const nlohmann::json& node : status.at("nodes")) {
    if (node.at("role") != "merger") continue;
    const std::string name = node.at("name");
    if (node.at("state") == "up" || node.at("state") == "draining") {
      channels_by_merger_[name] = std::move(listed_channels[name]);
    } else if (auto known = channels_by_merger_.extract(name)) {
      // The coordinator notices a silent failure only after its timeout.
      const Duration age = node.value("disconnected_ms", int64_t{0}) * 1ms + control_timing.silence_timeout;
      failures_.push_back({name, now - age, std::move(known.mapped())});
    }
  }
}

}  // namespace tracksplit::bench
