#include "adapters/status/status_document.h"

namespace tracksplit {

const char* get_role_name(Role role) {
  constexpr std::array names{"coordinator", "ingest", "merger", "video_processor", "audio_processor", "edge"};
  return names.at(to_integer(role));
}

std::string format_status(StatusDocument status) {
  nlohmann::json object = std::move(status.details);
  object["name"] = status.name;
  object["role"] = get_role_name(status.role);
  object["node_id"] = to_integer(status.node_id);
  object["is_ready"] = status.is_ready;
  object["item_count"] = status.item_count;
  object["counters"] = std::move(status.counters);
  object["gauges"] = std::move(status.gauges);
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace tracksplit
