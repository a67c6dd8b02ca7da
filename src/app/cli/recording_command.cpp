#include <curl/curl.h>
#include <fmt/format.h>

#include <fstream>

#include "app/admin/admin_text.h"
#include "app/cli/admin_operation.h"
#include "app/cli/client_security.h"
#include "app/cli/commands.h"
#include "app/config/default_addresses.h"
#include "base/http/http_message.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr long clip_timeout_s = 120;

struct ClipFlags {
  std::string recording_id;
  std::string output_path;
  std::string admin_url = "http://" + get_loopback_address(default_ports::admin);
  std::string token;
  std::string ca_file;
};

size_t append_to_text(char* data, size_t size, size_t count, void* text) {
  static_cast<std::string*>(text)->append(data, size * count);
  return size * count;
}

// A clip is too large for the peer protocol, so this command uses the admin API.
void download_clip(const ClipFlags& flags, const std::string& body) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> owner(curl_easy_init(), curl_easy_cleanup);
  CURL* handle = owner.get();
  if (handle == nullptr) throw std::runtime_error("cannot initialize libcurl");
  const std::string url =
      fmt::format("{}/v1/recordings/{}/clips", flags.admin_url, encode_url_component(flags.recording_id));
  std::string content;
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(handle, CURLOPT_TIMEOUT, clip_timeout_s);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_to_text);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &content);
  if (!flags.ca_file.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, flags.ca_file.c_str());
  if (!flags.token.empty()) {
    curl_easy_setopt(handle, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    curl_easy_setopt(handle, CURLOPT_XOAUTH2_BEARER, flags.token.c_str());
  }
  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK)
    throw std::runtime_error(fmt::format("--admin-url {}: {}", flags.admin_url, curl_easy_strerror(code)));
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  if (status != 200) {
    const json answer = json::parse(content, nullptr, false);
    const std::string fallback = fmt::format("the admin API answered with status={}", status);
    throw std::runtime_error(answer.is_object() ? answer.value("error", fallback) : fallback);
  }
  if (!(std::ofstream(flags.output_path, std::ios::binary) << content << std::flush))
    throw std::system_error(errno, std::generic_category(), "cannot write " + flags.output_path);
}

void add_clip_command(CLI::App& parent) {
  const auto flags = std::make_shared<ClipFlags>();
  const auto body = std::make_shared<json>(json::object());
  CLI::App& command = *parent.add_subcommand("clip", "Save a part of a recording as an MP4 file");
  command.add_option("id", flags->recording_id, "Recording id")->required();
  command.add_option("--output", flags->output_path, "The MP4 file")->required();
  add_body_option<double>(command, body, "--start-s", "Seconds since the start of the recording")->required();
  add_body_option<double>(command, body, "--end-s", "The same for the end")->required();
  add_body_option<std::string>(command, body, "--language", "Default: the first output");
  command.add_option("--admin-url", flags->admin_url, "The admin API of any coordinator")
      ->capture_default_str();
  add_token_option(command, flags->token, "An admin token");
  command.add_option("--ca-file", flags->ca_file, "Trust this certificate authority")
      ->envname("TRACKSPLIT_CA_FILE");
  command.callback([flags, body] { download_clip(*flags, body->dump()); });
}

Operation make_recording_operation(ResourceMethod method) {
  return [method](ClusterClient& client, const std::string& id, const auto& on_result) {
    client.access_resource({ResourceKind::recording, method, id}, on_result);
  };
}

}  // namespace

void add_recording_command(CLI::App& app) {
  CLI::App& recording =
      *app.add_subcommand("recording", "List, cut and delete the recordings of shows")->require_subcommand(1);
  const auto query = std::make_shared<ListQuery>(ListQuery{.max_count = 0});
  CLI::App& list = add_operation(
      recording, "list", "List the recordings", nullptr,
      [query](ClusterClient& client, const std::string&, const auto& on_result) {
        client.list_resources(ResourceKind::recording, *query, on_result);
      },
      format_recordings);
  add_list_flags(list, *query, "Only those that are recording, ready, failed or deleting");
  add_operation(recording, "get", "Print the state of a recording", "Recording id",
                make_recording_operation(ResourceMethod::get), format_recording_detail);
  add_clip_command(recording);
  add_operation(recording, "delete", "Delete a recording and its files", "Recording id",
                make_recording_operation(ResourceMethod::remove), format_message);
}

}  // namespace tracksplit
