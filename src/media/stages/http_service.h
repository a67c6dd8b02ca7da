#pragma once

#include <curl/curl.h>

#include <chrono>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace tracksplit {

/// A client of one service. One thread may use it at a time. No error has the key, the URL or a response's
/// body, which may repeat the key.
class HttpService {
 public:
  using Clock = std::chrono::steady_clock;
  /// Gets the body of a successful response. If it throws, the attempt has failed; its message is logged.
  using BodyReader = std::function<void(const std::string&)>;

  struct FormField {
    std::string name;
    std::string value;
    /// Set for a WAV file.
    std::string file_name;
  };

  /// The file has a JSON object with `url`, and optionally `api_key`. They are not parameters, because
  /// whoever may change those could then send the key elsewhere. Throws std::invalid_argument.
  HttpService(const std::string& service_file, int attempt_count);

  /// These repeat a request that may succeed later, and throw std::runtime_error if none does by `deadline`.
  void post_json(const std::string& path, const nlohmann::json& body, Clock::time_point deadline,
                 const BodyReader& read_body);
  void post_form(const std::string& path, const std::vector<FormField>& fields, Clock::time_point deadline,
                 const BodyReader& read_body);

 private:
  struct Failure {
    std::string cause;
    bool may_succeed_later = true;
    std::chrono::seconds retry_after{};
  };

  void send_with_retries(const std::string& path, const std::string& header, Clock::time_point deadline,
                         const BodyReader& read_body);
  std::optional<Failure> send_request(Clock::time_point deadline, const BodyReader& read_body);

  const int attempt_count_;
  std::string url_;
  std::string api_key_;
  /// It keeps the connection between requests.
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace tracksplit
