#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "protocol/stored/cluster_event.h"

namespace tracksplit {

/// Returns the object EventPage of openapi.json, which is also the body of a webhook.
nlohmann::json describe_event_page(const EventPage& page);

/// Reads the parameters of GET /v1/events. Throws std::invalid_argument that names an unknown or invalid one.
EventQuery parse_event_query(const std::map<std::string, std::string>& parameters);

}  // namespace tracksplit
