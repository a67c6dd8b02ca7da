#include "app/admin/webhook_sender.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <nlohmann/json.hpp>

#include "app/admin/event_json.h"
#include "base/net/tls.h"

namespace tracksplit {
namespace {

constexpr long request_timeout_s = 10;
constexpr size_t min_key_size = 24;

/// A secret that starts with "whsec_" is in Base64. Any other is its own key.
std::string decode_secret(std::string_view content) {
  absl::string_view text(content.data(), content.size());
  text = absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xef\xbb\xbf"));
  std::string key(text);
  if (absl::ConsumePrefix(&text, "whsec_") && !absl::Base64Unescape(text, &key))
    throw std::invalid_argument("webhook.secret_file: the text after whsec_ is not Base64");
  if (key.size() < min_key_size) {
    throw std::invalid_argument(fmt::format("webhook.secret_file: the key has {} bytes; expected at least {}",
                                            key.size(), min_key_size));
  }
  return key;
}

void validate_url(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  if (!url.starts_with("https://") && !url.starts_with("http://"))
    throw std::invalid_argument("webhook.url must start with https:// or http://");
  if (const CURLUcode code = curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0); code != CURLUE_OK)
    throw std::invalid_argument(fmt::format("webhook.url: {}", curl_url_strerror(code)));
}

std::string compute_signature(const std::string& key, const std::string& message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const uint8_t*>(message.data()), message.size(),
       reinterpret_cast<uint8_t*>(digest.data()), nullptr);
  return absl::Base64Escape(digest);
}

size_t discard_body(char* /*data*/, size_t size, size_t count, void* /*context*/) { return size * count; }

int check_cancellation(void* is_cancelled, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return *static_cast<std::atomic<bool>*>(is_cancelled) ? 1 : 0;
}

}  // namespace

class WebhookSender::Impl {
 public:
  Impl(Runtime& runtime, const std::string& url, std::string_view secret, const std::string& ca_file)
      : runtime_(runtime), key_(decode_secret(secret)) {
    validate_url(url);
    CURL* handle = handle_.get();
    if (handle == nullptr) throw std::runtime_error("cannot initialize libcurl");
    curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle, CURLOPT_USERAGENT, "tracksplit");
    curl_easy_setopt(handle, CURLOPT_TIMEOUT, request_timeout_s);
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, discard_body);
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_cancellation);
    curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &is_cancelled_);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text_.data());
    if (ca_file.empty()) return;
    // libcurl would report an unusable file only at the first request.
    const TlsContext validated_context(TlsUsage::client, {.authority = ca_file});
    curl_easy_setopt(handle, CURLOPT_CAINFO, ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  ~Impl() { is_cancelled_ = true; }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  void send_events(const EventPage& page, std::function<void(std::string error)> on_done) {
    boost::asio::post(thread_, [this, page, on_done = std::move(on_done)]() mutable {
      runtime_.post(std::bind_front(std::move(on_done), post_page(page)));
    });
  }

 private:
  /// Returns the cause of a failure.
  std::string post_page(const EventPage& page) {
    const std::string body =
        describe_event_page(page).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    const std::string id = fmt::format("{}-{}", page.events.front().id, page.events.back().id);
    const std::time_t timestamp = std::time(nullptr);
    const std::string signature = compute_signature(key_, fmt::format("{}.{}.{}", id, timestamp, body));
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
    for (const std::string& header :
         {std::string("Content-Type: application/json"), "webhook-id: " + id,
          fmt::format("webhook-timestamp: {}", timestamp), "webhook-signature: v1," + signature})
      headers.reset(curl_slist_append(headers.release(), header.c_str()));
    curl_easy_setopt(handle_.get(), CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle_.get(), CURLOPT_POSTFIELDS, body.c_str());
    if (const CURLcode code = curl_easy_perform(handle_.get()); code != CURLE_OK)
      return error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code);
    long status = 0;
    curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
    return status / 100 == 2 ? "" : fmt::format("the receiver answered with status {}", status);
  }

  Runtime& runtime_;
  std::string key_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
  std::atomic<bool> is_cancelled_ = false;
  /// Last, so that it is joined before the members that it uses are destroyed.
  boost::asio::thread_pool thread_{1};
};

WebhookSender::WebhookSender(Runtime& runtime, const std::string& url, std::string_view secret,
                             const std::string& ca_file)
    : impl_(std::make_unique<Impl>(runtime, url, secret, ca_file)) {}

WebhookSender::~WebhookSender() = default;

void WebhookSender::send_events(const EventPage& page, std::function<void(std::string error)> on_done) {
  impl_->send_events(page, std::move(on_done));
}

}  // namespace tracksplit
