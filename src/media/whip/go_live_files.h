#pragma once

#include "base/http/http_message.h"

namespace tracksplit::whip {

/// Returns a script of web/go_live, or the page for an empty `name`.
std::optional<HttpResponse> find_go_live_file(std::string_view name);

}  // namespace tracksplit::whip
