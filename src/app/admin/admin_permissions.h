#pragma once

#include <array>
#include <optional>

#include "base/core/identifiers.h"
#include "base/core/token_verdict.h"

namespace tracksplit {

/// The parts of the admin API. `read` allows every GET.
enum class Permission : uint8_t { read, shows, tokens, channels, cluster };
inline constexpr std::array<const char*, 5> permission_names{"read", "shows", "tokens", "channels",
                                                             "cluster"};

/// Returns why `grant` does not allow a request. `name` is the show or channel that the request is about, or
/// the prefix of all those; it is empty for one about the whole cluster.
std::optional<std::string> find_permission_refusal(const AdminGrant& grant, Permission permission,
                                                   bool is_read, std::string_view name);

}  // namespace tracksplit
