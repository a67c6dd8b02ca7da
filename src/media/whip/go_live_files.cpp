#include "media/whip/go_live_files.h"

#include "embedded/go_live_table.h"

namespace tracksplit::whip {

std::optional<HttpResponse> find_go_live_file(std::string_view name) {
  for (const auto& [file_name, text] : embedded::go_live_table) {
    if (file_name != (name.empty() ? "index.html" : name)) continue;
    // No other site may embed a page that starts the camera.
    return HttpResponse{.content_type = file_name.ends_with(".js") ? "text/javascript; charset=utf-8"
                                                                   : "text/html; charset=utf-8",
                        .headers = {{"Cache-Control", "no-cache"},
                                    {"Content-Security-Policy", "script-src 'self'; frame-ancestors 'none'"}},
                        .body = {Bytes::copy_from(text)}};
  }
  return std::nullopt;
}

}  // namespace tracksplit::whip
