#pragma once

#include "app/admin/admin_permissions.h"
#include "app/admin/admin_server.h"
#include "app/admin/clip_service.h"
#include "app/admin/cluster_client.h"
#include "base/http/http_message.h"

namespace tracksplit {

/// One call of the admin API, whose arguments are valid.
struct AdminCall {
  Permission permission = Permission::cluster;
  /// See find_permission_refusal.
  std::string name;
  std::function<void(ClusterClient&, const ClusterClient::Handler&)> execute;
};

/// Maps `request` to an operation of openapi.json. A list without a prefix gets that of `grant`. Throws
/// std::invalid_argument.
AdminCall route_request(const HttpRequest& request, const AdminGrant& grant,
                        const AdminServerOptions& options, ClipService& clips);

}  // namespace tracksplit
