#pragma once

#include <map>
#include <vector>

#include "protocol/peer/resource_messages.h"

namespace tracksplit {

using QueryParameters = std::map<std::string, std::string>;

/// Reads `cursor`, `limit`, `prefix` and `state`, and allows `other_names` too. Throws std::invalid_argument.
ListQuery parse_list_query(const QueryParameters& parameters, std::vector<std::string_view> other_names);

}  // namespace tracksplit
