#include "media/stages/http_service.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <thread>

namespace tracksplit {
namespace {

using namespace std::chrono_literals;

constexpr size_t max_response_size = 16 * 1024 * 1024;
constexpr std::chrono::milliseconds first_retry_delay = 100ms;
/// Leaves time for another attempt if a host does not answer.
constexpr long connect_timeout_ms = 1500;

size_t append_to_body(char* data, size_t /*element_size*/, size_t size, std::string* body) {
  if (body->size() + size > max_response_size) return 0;
  body->append(data, size);
  return size;
}

}  // namespace

HttpService::HttpService(const std::string& service_file, int attempt_count) : attempt_count_(attempt_count) {
  if (handle_ == nullptr) throw std::bad_alloc();
  std::ifstream file(service_file);
  if (!std::filesystem::is_regular_file(service_file) || !file)
    throw std::invalid_argument(fmt::format("cannot read service_file={:?}", service_file));
  const auto service = nlohmann::json::parse(file, nullptr, false);
  const auto get_text = [&](const char* key) {
    return service.contains(key) && service[key].is_string() ? service[key].get<std::string>() : "";
  };
  url_ = get_text("url");
  api_key_ = get_text("api_key");
  if (!(url_.starts_with("https://") || url_.starts_with("http://")) ||
      service.size() != (api_key_.empty() ? 1 : 2) || !std::ranges::all_of(api_key_, absl::ascii_isgraph)) {
    throw std::invalid_argument(fmt::format(
        R"(service_file={:?} is not JSON like {{"url":"https://HOST/v1","api_key":"KEY"}})", service_file));
  }
  if (url_.ends_with('/')) url_.pop_back();
  curl_easy_setopt(handle_.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle_.get(), CURLOPT_CONNECTTIMEOUT_MS, connect_timeout_ms);
  curl_easy_setopt(handle_.get(), CURLOPT_WRITEFUNCTION, append_to_body);
}

void HttpService::post_json(const std::string& path, const nlohmann::json& body, Clock::time_point deadline,
                            const BodyReader& read_body) {
  const std::string text = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  curl_easy_setopt(handle_.get(), CURLOPT_COPYPOSTFIELDS, text.c_str());
  send_with_retries(path, "Content-Type: application/json", deadline, read_body);
}

void HttpService::post_form(const std::string& path, const std::vector<FormField>& fields,
                            Clock::time_point deadline, const BodyReader& read_body) {
  const std::unique_ptr<curl_mime, decltype(&curl_mime_free)> form(curl_mime_init(handle_.get()),
                                                                   curl_mime_free);
  for (const FormField& field : fields) {
    curl_mimepart* part = curl_mime_addpart(form.get());
    curl_mime_name(part, field.name.c_str());
    curl_mime_data(part, field.value.data(), field.value.size());
    if (field.file_name.empty()) continue;
    curl_mime_filename(part, field.file_name.c_str());
    curl_mime_type(part, "audio/wav");
  }
  curl_easy_setopt(handle_.get(), CURLOPT_MIMEPOST, form.get());
  // This removes the header with which libcurl would wait for a round trip before a large body.
  send_with_retries(path, "Expect:", deadline, read_body);
}

void HttpService::send_with_retries(const std::string& path, const std::string& header,
                                    Clock::time_point deadline, const BodyReader& read_body) {
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, header.c_str()), curl_slist_free_all);
  if (!api_key_.empty()) curl_slist_append(headers.get(), ("Authorization: Bearer " + api_key_).c_str());
  curl_easy_setopt(handle_.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle_.get(), CURLOPT_URL, (url_ + path).c_str());
  for (int attempt = 1;; ++attempt) {
    const std::optional<Failure> failure = send_request(deadline, read_body);
    if (!failure) return;
    const Clock::time_point retry_time =
        Clock::now() +
        std::max<std::chrono::milliseconds>(first_retry_delay * (1 << (attempt - 1)), failure->retry_after);
    if (!failure->may_succeed_later || attempt == attempt_count_ || retry_time >= deadline)
      throw std::runtime_error(
          fmt::format("POST {} failed in attempt={}: {}", path, attempt, failure->cause));
    std::this_thread::sleep_until(retry_time);
  }
}

std::optional<HttpService::Failure> HttpService::send_request(Clock::time_point deadline,
                                                              const BodyReader& read_body) {
  std::string body;
  curl_easy_setopt(handle_.get(), CURLOPT_WRITEDATA, &body);
  // Zero would mean no timeout.
  curl_easy_setopt(handle_.get(), CURLOPT_TIMEOUT_MS, std::max<long>((deadline - Clock::now()) / 1ms, 1));
  if (const CURLcode result = curl_easy_perform(handle_.get()); result != CURLE_OK)
    return Failure{result == CURLE_WRITE_ERROR ? "the response is too large" : curl_easy_strerror(result)};
  long status = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
  if (status != 200) {
    curl_off_t retry_after_s = 0;
    curl_easy_getinfo(handle_.get(), CURLINFO_RETRY_AFTER, &retry_after_s);
    return Failure{fmt::format("status={}", status), status == 408 || status == 429 || status >= 500,
                   std::chrono::seconds(std::clamp<curl_off_t>(retry_after_s, 0, 3600))};
  }
  try {
    read_body(body);
    return std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return Failure{"the response is not the expected JSON"};
  } catch (const std::runtime_error& error) {
    return Failure{error.what()};
  }
}

}  // namespace tracksplit
