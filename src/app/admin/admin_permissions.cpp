#include "app/admin/admin_permissions.h"

#include <fmt/format.h>

#include <algorithm>

namespace tracksplit {

std::optional<std::string> find_permission_refusal(const AdminGrant& grant, Permission permission,
                                                   bool is_read, std::string_view name) {
  const auto has_permission = [&](Permission required) {
    return std::ranges::count(grant.permissions, permission_names.at(to_integer(required))) != 0;
  };
  if (!grant.permissions.empty() && !has_permission(permission) &&
      !(is_read && has_permission(Permission::read)))
    return fmt::format("the admin token lacks the permission \"{}\"",
                       permission_names.at(to_integer(permission)));
  if (!name.starts_with(grant.prefix))
    return fmt::format("the admin token allows only the shows and channels with prefix={:?}", grant.prefix);
  return std::nullopt;
}

}  // namespace tracksplit
