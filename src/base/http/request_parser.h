#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "base/http/http_message.h"

namespace tracksplit {

/// Parses one request with Beast, without the allocation per header of Beast's own message type.
class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  RequestParser(uint32_t max_header_size, size_t max_body_size) : max_header_size_(max_header_size) {
    header_limit(max_header_size);
    body_limit(max_body_size);
    request_.path.reserve(usual_path_size);
    request_.header_lines.reserve(usual_header_size);
  }

  /// A HEAD request has the method GET.
  HttpRequest take_request() { return std::move(request_); }
  bool is_head_request() const { return is_head_request_; }

 private:
  using Text = boost::beast::string_view;
  using ErrorCode = boost::beast::error_code;

  static constexpr size_t usual_path_size = 5;
  static constexpr size_t usual_header_size = 768;

  void on_request_impl(boost::beast::http::verb method, Text method_name, Text target, int,
                       ErrorCode&) override {
    is_head_request_ = method == boost::beast::http::verb::head;
    request_.method = is_head_request_ ? Text("GET") : method_name;
    request_.set_target(target);
  }
  void on_field_impl(boost::beast::http::field, Text name, Text value, ErrorCode& error) override {
    ((request_.header_lines.append(name) += ':').append(value)) += '\n';
    // Beast applies header_limit to each call of put(), not to the sum of a request's fields and trailers.
    if (request_.header_lines.size() > max_header_size_) error = boost::beast::http::error::header_limit;
  }
  size_t on_body_impl(Text body, ErrorCode&) override {
    request_.body.append(body);
    return body.size();
  }
  size_t on_chunk_body_impl(uint64_t, Text body, ErrorCode& error) override {
    return on_body_impl(body, error);
  }
  void on_response_impl(int, Text, int, ErrorCode&) override {}
  void on_header_impl(ErrorCode&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, ErrorCode&) override {}
  void on_chunk_header_impl(uint64_t, Text, ErrorCode&) override {}
  void on_finish_impl(ErrorCode&) override {}

  size_t max_header_size_;
  HttpRequest request_;
  bool is_head_request_ = false;
};

}  // namespace tracksplit
