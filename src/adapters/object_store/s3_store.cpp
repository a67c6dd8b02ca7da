#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "adapters/object_store/object_store.h"
#include "base/http/http_message.h"

namespace tracksplit {
namespace {

constexpr long connect_timeout_s = 3;
constexpr long stall_timeout_s = 5;
constexpr long request_timeout_s = 120;
constexpr size_t max_response_size = size_t{256} << 20;

struct Response {
  long status = 0;
  std::string body;
};

size_t append_to_body(char* data, size_t size, size_t count, void* body) {
  std::string& text = *static_cast<std::string*>(body);
  if (text.size() > max_response_size) return 0;
  text.append(data, size * count);
  return size * count;
}

/// The elements that this file reads have neither attributes nor escapes.
std::vector<std::string> find_elements(std::string_view xml, std::string_view name) {
  const std::string tag = fmt::format("<{}>", name);
  std::vector<std::string> texts;
  for (size_t start = xml.find(tag); start != std::string_view::npos; start = xml.find(tag, start)) {
    start += tag.size();
    texts.emplace_back(xml.substr(start, xml.find('<', start) - start));
  }
  return texts;
}

/// The rest of an error's body may repeat the access key.
[[noreturn]] void throw_response_error(std::string_view method, const Response& response) {
  const std::vector<std::string> codes = find_elements(response.body, "Code");
  throw std::runtime_error(fmt::format("the S3 server answered {} with status={} code={:?}", method,
                                       response.status, codes.empty() ? "" : codes.front().substr(0, 64)));
}

class S3Store final : public ObjectStore {
 public:
  explicit S3Store(S3StoreConfig config) : config_(std::move(config)) {}

  std::optional<Bytes> read_object(const std::string& key) const override {
    const Response response = send_request("GET", config_.prefix + key);
    if (response.status == 200) return Bytes::copy_from(response.body);
    if (response.status == 404 && response.body.find("NoSuchBucket") == std::string::npos)
      return std::nullopt;
    throw_response_error("GET", response);
  }

  bool create_object(const std::string& key, const Bytes& content) const override {
    const Response response = send_request("PUT", config_.prefix + key, content);
    if (response.status != 200 && response.status != 412) throw_response_error("PUT", response);
    return response.status == 200;
  }

  void remove_directory(const std::string& directory) const override {
    const std::string prefix = config_.prefix + directory + '/';
    for (std::vector<std::string> keys = list_keys(prefix); !keys.empty(); keys = list_keys(prefix)) {
      for (const std::string& key : keys) {
        if (!key.starts_with(prefix))
          throw std::runtime_error("the S3 server listed a key of another prefix");
        if (const Response response = send_request("DELETE", key); response.status / 100 != 2)
          throw_response_error("DELETE", response);
      }
    }
  }

 private:
  /// Returns the first page. libcurl signs the query as it is, so its parameters must be sorted.
  std::vector<std::string> list_keys(const std::string& prefix) const {
    const Response response = send_request("GET", "?list-type=2&prefix=" + encode_url_component(prefix));
    if (response.status != 200) throw_response_error("GET", response);
    return find_elements(response.body, "Key");
  }

  /// The file is read for each request, so that temporary credentials can be renewed.
  std::pair<std::string, std::string> read_credentials() const {
    std::string key;
    std::string session_token;
    std::ifstream(config_.credentials_file) >> key >> session_token;
    if (key.find(':') == std::string::npos) {
      throw std::runtime_error(fmt::format(
          "cannot read ACCESS_KEY_ID:SECRET_ACCESS_KEY from credentials_file={}", config_.credentials_file));
    }
    return {key, session_token};
  }

  static const char* get_content_type(std::string_view key) {
    if (key.ends_with(".m3u8")) return "application/vnd.apple.mpegurl";
    return key.ends_with(".vtt") ? "text/vtt" : key.ends_with(".json") ? "application/json" : "video/mp4";
  }

  Response send_request(const std::string& method, const std::string& target,
                        const Bytes& content = {}) const {
    // Each thread keeps its connections.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> owner(curl_easy_init(),
                                                                                 curl_easy_cleanup);
    CURL* handle = owner.get();
    if (handle == nullptr) throw std::runtime_error("cannot initialize libcurl");
    curl_easy_reset(handle);
    const auto [key, session_token] = read_credentials();
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    SHA256(content.data(), content.size(), digest.data());
    std::vector<std::string> lines{fmt::format("x-amz-content-sha256: {:02x}", fmt::join(digest, ""))};
    if (!session_token.empty()) lines.push_back("x-amz-security-token: " + session_token);
    if (method == "PUT") {
      lines.insert(lines.end(),
                   {"If-None-Match: *", fmt::format("Content-Type: {}", get_content_type(target))});
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, content.empty() ? "" : content.as_text().data());
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(content.size()));
    }
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
    for (const std::string& line : lines) headers.reset(curl_slist_append(headers.release(), line.c_str()));

    Response response;
    curl_easy_setopt(handle, CURLOPT_URL, fmt::format("{}/{}", config_.bucket_url, target).c_str());
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, method.c_str());
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config_.region).c_str());
    curl_easy_setopt(handle, CURLOPT_USERPWD, key.c_str());
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, connect_timeout_s);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, stall_timeout_s);
    curl_easy_setopt(handle, CURLOPT_TIMEOUT, request_timeout_s);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_to_body);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
    if (!config_.ca_file.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, config_.ca_file.c_str());
      curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    }
    if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK)
      throw std::runtime_error(
          fmt::format("{} to the S3 server failed: {}", method, curl_easy_strerror(code)));
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
    return response;
  }

  const S3StoreConfig config_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_object_store(const S3StoreConfig& config) {
  return std::make_unique<S3Store>(config);
}

}  // namespace tracksplit
