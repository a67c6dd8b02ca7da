#include "hls/player_files.h"

#include "embedded/hls_min_js.h"
#include "embedded/index_html.h"
#include "embedded/player_js.h"
#include "embedded/tracksplit_player_js.h"

namespace tracksplit {

std::optional<HttpResponse> find_player_file(std::string_view name) {
  const auto make_response = [](const char* content_type, std::string_view text) {
    return HttpResponse{
        .content_type = content_type,
        .headers = {{"Cache-Control", "public, max-age=300"}, {"Access-Control-Allow-Origin", "*"}},
        .body = {Bytes::copy_from(text)}};
  };
  static const std::map<std::string_view, HttpResponse> files{
      {"", make_response("text/html; charset=utf-8", embedded::index_html)},
      {"player.js", make_response("text/javascript; charset=utf-8", embedded::player_js)},
      {"tracksplit_player.js",
       make_response("text/javascript; charset=utf-8", embedded::tracksplit_player_js)},
      {"hls.min.js", make_response("text/javascript; charset=utf-8", embedded::hls_min_js)}};
  const auto found = files.find(name);
  return found == files.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tracksplit
