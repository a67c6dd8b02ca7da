#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "protocol/peer/resource_messages.h"

namespace tracksplit {

using QueryParameters = std::map<std::string, std::string>;

/// Reads `cursor`, `limit`, `prefix` and `state`, and allows `other_names` too. Throws std::invalid_argument.
ListQuery parse_list_query(const QueryParameters& parameters, std::vector<std::string_view> other_names);
/// Returns the page of `nodes` that `parameters` select; all of them without a limit.
nlohmann::json select_nodes(nlohmann::json nodes, const ListQuery& query, const QueryParameters& parameters);

}  // namespace tracksplit
