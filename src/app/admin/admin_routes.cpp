#include "app/admin/admin_routes.h"

#include <fmt/format.h>

#include "app/admin/channel_creation.h"
#include "app/admin/cue_request.h"
#include "app/admin/event_json.h"
#include "app/admin/list_query.h"
#include "app/admin/token_request.h"
#include "base/core/token_id.h"

namespace tracksplit {
namespace {

using nlohmann::json;
using Handler = ClusterClient::Handler;

/// The third and fifth segments of a path are names.
struct Route {
  /// Such as "GET /v1/channels/{name}".
  std::string pattern;
  std::string name;
  std::string stage;
};

Route parse_route(const HttpRequest& request) {
  std::vector<std::string> segments = request.path;
  Route route;
  if (segments.size() > 2) route.name = std::exchange(segments[2], "{name}");
  if (segments.size() > 4) route.stage = std::exchange(segments[4], "{stage}");
  route.pattern = fmt::format("{} /{}", request.method, fmt::join(segments, "/"));
  return route;
}

AdminCall make_call(Permission permission, const std::string& name, const AdminRequest& request) {
  return {permission, name, [request](ClusterClient& cluster, const Handler& on_result) {
            cluster.execute_request(request, on_result);
          }};
}

AdminCall make_call(Permission permission, const std::string& name, const ResourceRequest& request) {
  return {permission, name, [request](ClusterClient& cluster, const Handler& on_result) {
            cluster.access_resource(request, on_result);
          }};
}

AdminCall make_list_call(Permission permission, ResourceKind kind, ListQuery query, const AdminGrant& grant) {
  if (grant.prefix.starts_with(query.prefix)) query.prefix = grant.prefix;
  return make_call(permission, query.prefix,
                   ResourceRequest{.kind = kind, .method = ResourceMethod::list, .query = query});
}

std::optional<AdminCall> route_show_request(const Route& route, const HttpRequest& request,
                                            const AdminGrant& grant) {
  if (route.pattern == "GET /v1/shows") {
    return make_list_call(Permission::shows, ResourceKind::show,
                          parse_list_query(request.query, {"pipeline"}), grant);
  }
  const std::map<std::string_view, ResourceMethod> methods{
      {"GET /v1/shows/{name}", ResourceMethod::get},
      {"PUT /v1/shows/{name}", ResourceMethod::put},
      {"PATCH /v1/shows/{name}", ResourceMethod::patch},
      {"DELETE /v1/shows/{name}", ResourceMethod::remove}};
  const auto method = methods.find(route.pattern);
  if (method == methods.end()) return std::nullopt;
  return make_call(Permission::shows, route.name,
                   ResourceRequest{ResourceKind::show, method->second, route.name, request.body});
}

std::optional<AdminCall> route_recording_request(const Route& route, const HttpRequest& request,
                                                 const AdminGrant& grant, ClipService& clips) {
  if (route.pattern == "GET /v1/recordings")
    return make_list_call(Permission::shows, ResourceKind::recording, parse_list_query(request.query, {}),
                          grant);
  const std::string channel = route.name.substr(0, route.name.rfind('.'));
  if (route.pattern == "POST /v1/recordings/{name}/clips") {
    return AdminCall{
        Permission::shows, channel,
        [&clips, id = route.name, clip = parse_clip_request(json::parse(request.body, nullptr, false))](
            ClusterClient& cluster, const Handler& on_result) {
          clips.create_clip(cluster, id, clip, on_result);
        }};
  }
  const bool is_removal = route.pattern == "DELETE /v1/recordings/{name}";
  if (!is_removal && route.pattern != "GET /v1/recordings/{name}") return std::nullopt;
  return make_call(Permission::shows, channel,
                   ResourceRequest{ResourceKind::recording,
                                   is_removal ? ResourceMethod::remove : ResourceMethod::get, route.name});
}

std::optional<AdminCall> route_pipeline_request(const Route& route, const HttpRequest& request) {
  const std::map<std::string_view, ResourceMethod> methods{
      {"GET /v1/pipelines", ResourceMethod::list},
      {"GET /v1/pipelines/{name}", ResourceMethod::get},
      {"PUT /v1/pipelines/{name}", ResourceMethod::put},
      {"DELETE /v1/pipelines/{name}", ResourceMethod::remove}};
  const auto method = methods.find(route.pattern);
  if (method == methods.end()) return std::nullopt;
  return make_call(Permission::cluster, "",
                   ResourceRequest{ResourceKind::pipeline, method->second, route.name, request.body});
}

AdminCall route_channel_list(const QueryParameters& parameters, const AdminGrant& grant) {
  const auto names = parameters.find("names");
  if (names != parameters.end() && parameters.size() > 1)
    throw std::invalid_argument("names cannot be combined with other parameters");
  if (names == parameters.end() && !(parameters.empty() && grant.prefix.empty())) {
    return make_list_call(Permission::channels, ResourceKind::channel,
                          parse_list_query(parameters, {"condition"}), grant);
  }
  return {
      Permission::channels, "",
      [selector = names != parameters.end() ? names->second : "*"](
          ClusterClient& cluster, const Handler& on_result) { cluster.list_channels(selector, on_result); }};
}

std::optional<AdminCall> route_channel_request(const Route& route, const HttpRequest& request,
                                               const AdminGrant& grant) {
  if (route.pattern == "GET /v1/channels") return route_channel_list(request.query, grant);
  if (route.pattern == "POST /v1/channels") {
    const AdminRequest creation = parse_channel_creation(json::parse(request.body, nullptr, false));
    return make_call(Permission::channels, creation.name, creation);
  }
  if (route.pattern == "GET /v1/channels/{name}") {
    return AdminCall{Permission::channels, route.name,
                     [name = route.name](ClusterClient& cluster, const Handler& on_result) {
                       cluster.inspect_channel(name, on_result);
                     }};
  }
  if (route.pattern == "POST /v1/channels/{name}/metadata") {
    return AdminCall{
        Permission::channels, route.name,
        [cue = parse_cue_request(route.name, json::parse(request.body, nullptr, false),
                                 request.get_header("idempotency-key"))](
            ClusterClient& cluster, const Handler& on_result) { cluster.submit_cue(cue, on_result); }};
  }
  const std::map<std::string_view, AdminAction> actions{
      {"DELETE /v1/channels/{name}", AdminAction::stop_channel},
      {"PATCH /v1/channels/{name}/stages/{stage}/parameters", AdminAction::set_parameters},
      {"POST /v1/channels/{name}/end", AdminAction::end_channel},
      {"POST /v1/channels/{name}/allow", AdminAction::allow_channel}};
  const auto action = actions.find(route.pattern);
  if (action == actions.end()) return std::nullopt;
  // Parameters can switch the blur off, and become part of a show.
  return make_call(
      action->second == AdminAction::set_parameters ? Permission::shows : Permission::channels, route.name,
      AdminRequest{
          .action = action->second, .name = route.name, .stage = route.stage, .parameters = request.body});
}

AdminResult create_token(const std::string& credentials_directory, const TokenRequest& request) {
  if (credentials_directory.empty())
    return make_admin_error(AdminOutcome::conflict, "this cluster has no credentials, so it needs no tokens");
  try {
    return {.body = issue_token(Credentials(credentials_directory), request)};
  } catch (const std::invalid_argument& error) {
    return make_admin_error(AdminOutcome::invalid_request, error.what());
  } catch (const std::runtime_error& error) {
    return make_admin_error(AdminOutcome::conflict, error.what());
  }
}

std::optional<AdminCall> route_token_request(const Route& route, const HttpRequest& request,
                                             const AdminServerOptions& options) {
  if (route.pattern == "POST /v1/tokens") {
    const TokenRequest token = parse_token_request(json::parse(request.body, nullptr, false));
    return AdminCall{Permission::tokens, token.channel == any_channel ? "" : token.channel,
                     [token, &options](ClusterClient&, const Handler& on_result) {
                       on_result(create_token(options.credentials_directory, token));
                     }};
  }
  if (route.pattern == "POST /v1/revocations/{name}") {
    const std::string id = get_revocation_id(route.name);
    return make_call(is_token_id(id) ? Permission::tokens : Permission::cluster, "",
                     AdminRequest{AdminAction::revoke_credential, id});
  }
  if (route.pattern != "DELETE /v1/revocations/{name}") return std::nullopt;
  return make_call(Permission::cluster, "",
                   AdminRequest{AdminAction::allow_credential, get_revocation_id(route.name)});
}

std::optional<AdminCall> route_cluster_request(const Route& route, const HttpRequest& request,
                                               const AdminServerOptions& options) {
  AdminCall call;
  if (route.pattern == "GET /v1/cluster") {
    call.execute = [&options](ClusterClient& cluster, const Handler& on_result) {
      cluster.get_cluster([&options, on_result](AdminResult result) {
        if (result.outcome == AdminOutcome::ok) result.body["serving_coordinator"] = options.node_name;
        on_result(std::move(result));
      });
    };
  } else if (route.pattern == "GET /v1/events") {
    call.execute = [query = parse_event_query(request.query)](ClusterClient& cluster,
                                                              const Handler& on_result) {
      cluster.list_events(query, on_result);
    };
  } else if (route.pattern == "GET /v1/nodes") {
    ListQuery query = parse_list_query(request.query, {"role", "zone"});
    if (!request.query.contains("limit")) query.max_count = 0;
    call.execute = [query](ClusterClient& cluster, const Handler& on_result) {
      cluster.list_resources(ResourceKind::node, query, on_result);
    };
  } else if (route.pattern == "POST /v1/nodes/{name}/drain") {
    const bool is_forced = request.query.contains("force") && request.query.at("force") == "true";
    return make_call(
        Permission::cluster, "",
        AdminRequest{.action = AdminAction::drain_node, .name = route.name, .is_forced = is_forced});
  } else if (route.pattern == "DELETE /v1/nodes/{name}") {
    return make_call(Permission::cluster, "", AdminRequest{AdminAction::remove_node, route.name});
  } else {
    return std::nullopt;
  }
  return call;
}

}  // namespace

AdminCall route_request(const HttpRequest& request, const AdminGrant& grant,
                        const AdminServerOptions& options, ClipService& clips) {
  const Route route = parse_route(request);
  std::optional<AdminCall> call = route_show_request(route, request, grant);
  if (!call) call = route_recording_request(route, request, grant, clips);
  if (!call) call = route_pipeline_request(route, request);
  if (!call) call = route_channel_request(route, request, grant);
  if (!call) call = route_token_request(route, request, options);
  if (!call) call = route_cluster_request(route, request, options);
  if (call) return *std::move(call);
  return {.execute = [pattern = route.pattern](ClusterClient&, const Handler& on_result) {
    on_result(
        make_admin_error(AdminOutcome::not_found, fmt::format("no route {:?}; see /openapi.json", pattern)));
  }};
}

}  // namespace tracksplit
