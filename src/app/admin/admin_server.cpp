#include "app/admin/admin_server.h"

#include <fmt/format.h>

#include <thread>

#include "app/admin/admin_routes.h"
#include "base/http/http_server.h"
#include "embedded/admin_files.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t max_connection_count = 256;
/// A show may have a logo among its parameters.
constexpr size_t max_body_size = size_t{256} << 10;

const char* get_content_type(std::string_view file_name) {
  if (file_name.ends_with(".html")) return "text/html; charset=utf-8";
  if (file_name.ends_with(".css")) return "text/css; charset=utf-8";
  return file_name.ends_with(".js") ? "text/javascript; charset=utf-8" : "application/json";
}

HttpResponse make_response(unsigned status, const char* content_type, std::string_view content) {
  return {.status = status,
          .content_type = content_type,
          .headers = {{"Cache-Control", "no-store"},
                      {"X-Content-Type-Options", "nosniff"},
                      {"Content-Security-Policy",
                       "default-src 'self'; img-src data: http: https:; frame-ancestors 'none'"}},
          .body = {Bytes::copy_from(content)}};
}

HttpResponse make_json_response(unsigned status, const json& body) {
  HttpResponse response = make_response(status, "application/json",
                                        body.dump(-1, ' ', false, json::error_handler_t::replace) + "\n");
  if (status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

HttpResponse make_error_response(unsigned status, const std::string& message) {
  return make_json_response(status, {{"error", message}});
}

unsigned get_http_status(AdminOutcome outcome) {
  constexpr std::array<unsigned, 6> statuses{200, 400, 404, 409, 429, 503};
  return statuses.at(std::min<size_t>(to_integer(outcome), statuses.size() - 1));
}

/// Accepts "localhost" and numeric loopback addresses, with or without a port.
bool is_loopback_host(std::string_view host) {
  if (host.starts_with("[::1]")) return true;
  host = host.substr(0, host.find(':'));
  return host == "localhost" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == host.npos);
}

}  // namespace

class AdminServer::Impl {
 public:
  explicit Impl(AdminServerOptions options)
      : options_(std::move(options)),
        loop_({.tls = make_tls_context(TlsUsage::peer)}),
        cluster_(loop_, options_.coordinator_addresses),
        server_(loop_, options_.listen_address,
                [this](auto id, const HttpRequest& request) { handle_request(id, request); },
                {.max_connection_count = max_connection_count,
                 .max_body_size = max_body_size,
                 .tls = make_tls_context(TlsUsage::server)}),
        address_(server_.get_address()),
        thread_([this] {
          cluster_.fetch_coordinator_names();
          loop_.run();
        }) {}
  ~Impl() { loop_.stop(); }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  const std::string& get_address() const { return address_; }

 private:
  std::shared_ptr<TlsContext> make_tls_context(TlsUsage usage) const {
    return options_.tls ? std::make_shared<TlsContext>(usage, *options_.tls) : nullptr;
  }

  void handle_request(HttpServer::RequestId id, const HttpRequest& request) {
    const std::string file_name =
        request.path.empty() || request.path.front().empty() ? "index.html" : request.path.front();
    const auto* file =
        std::ranges::find(embedded::admin_files, file_name, [](const auto& item) { return item.first; });
    if (file != embedded::admin_files.end() && request.path.size() <= 1 && request.method == "GET") {
      return server_.send_response(id, make_response(200, get_content_type(file_name), file->second));
    }
    const TokenVerdict verdict =
        options_.check_token ? options_.check_token("", request.get_bearer_token()) : TokenVerdict{};
    if (const auto refusal = check_access(request, verdict)) return server_.send_response(id, *refusal);
    ++pending_count_;
    const auto send_result = [this, id](unsigned status, const json& body) {
      --pending_count_;
      server_.send_response(id, make_json_response(status, body));
    };
    const auto on_result = [=, this](const AdminResult& result) {
      if (result.file.empty()) return send_result(get_http_status(result.outcome), result.body);
      --pending_count_;
      HttpResponse response = make_response(200, "video/mp4", "");
      response.body = {result.file};
      server_.send_response(id, response);
    };
    const auto on_revocation_check = [=, this](const AdminResult& result) {
      if (result.outcome == AdminOutcome::conflict) return send_result(401, result.body);
      if (result.outcome != AdminOutcome::ok) return on_result(result);
      try {
        const AdminCall call = route_request(request, verdict.admin_grant, options_, clips_);
        const std::optional<std::string> refusal =
            find_permission_refusal(verdict.admin_grant, call.permission, request.method == "GET", call.name);
        refusal ? send_result(403, {{"error", *refusal}}) : call.execute(cluster_, on_result);
      } catch (const std::invalid_argument& error) {
        on_result(make_admin_error(AdminOutcome::invalid_request, error.what()));
      }
    };
    if (!options_.check_token) return on_revocation_check({});
    cluster_.execute_request(
        AdminRequest{
            .action = AdminAction::check_credential, .name = verdict.token_id, .key_id = verdict.key_id},
        on_revocation_check);
  }

  std::optional<HttpResponse> check_access(const HttpRequest& request, const TokenVerdict& verdict) const {
    const std::string host(request.get_header("host"));
    if (options_.check_token) {
      if (verdict.refusal) return make_error_response(401, *verdict.refusal);
    } else if (is_loopback_host(address_) && !is_loopback_host(host)) {
      // Without tokens, this check and the next keep web pages in the operator's browser away from the API.
      return make_error_response(403, "the Host header must be localhost or a loopback address");
    } else if (const std::string origin(request.get_header("origin"));
               !origin.empty() && origin != "http://" + host) {
      return make_error_response(403, "requests from another origin are not allowed");
    }
    if (pending_count_ >= max_connection_count) return make_error_response(503, "too many pending requests");
    return std::nullopt;
  }

  AdminServerOptions options_;
  EventLoop loop_;
  ClusterClient cluster_;
  ClipService clips_{loop_, options_.stores};
  HttpServer server_;
  std::string address_;
  size_t pending_count_ = 0;
  std::jthread thread_;
};

AdminServer::AdminServer(AdminServerOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}

AdminServer::~AdminServer() = default;

const std::string& AdminServer::get_address() const { return impl_->get_address(); }

}  // namespace tracksplit
