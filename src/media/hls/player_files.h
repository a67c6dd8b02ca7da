#pragma once

#include <optional>

#include "base/http/http_message.h"

namespace tracksplit {

/// Returns a file of the player page, which is built into the program. An empty `name` is the page itself.
std::optional<HttpResponse> find_player_file(std::string_view name);

}  // namespace tracksplit
