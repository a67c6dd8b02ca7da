#include "media/hls/player_files.h"

#include "embedded/index_html.h"
#include "embedded/player_scripts.h"

namespace tracksplit {
namespace {

HttpResponse make_file_response(const char* content_type, std::string_view text) {
  return {.content_type = content_type,
          .headers = {{"Cache-Control", "public, max-age=300"}, {"Access-Control-Allow-Origin", "*"}},
          .body = {Bytes::copy_from(text)}};
}

std::map<std::string_view, HttpResponse> make_file_responses() {
  std::map<std::string_view, HttpResponse> responses{
      {"", make_file_response("text/html; charset=utf-8", embedded::index_html)}};
  for (const auto& [name, text] : embedded::player_scripts)
    responses.emplace(name, make_file_response("text/javascript; charset=utf-8", text));
  return responses;
}

}  // namespace

std::optional<HttpResponse> find_player_file(std::string_view name) {
  static const std::map<std::string_view, HttpResponse> responses = make_file_responses();
  const auto found = responses.find(name);
  return found == responses.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tracksplit
