#pragma once

#include "base/core/channel_config.h"

namespace tracksplit {

/// What a publish token sets or allows, instead of the defaults of its channel or cluster.
struct PublishGrant {
  ChannelSettings settings;
  /// Zero keeps the default limit.
  PerSource<uint32_t> max_kbps;
  /// The publisher chooses its own settings and rates.
  bool is_unrestricted = false;

  bool operator==(const PublishGrant&) const = default;
};

/// What an admin token allows. Empty fields allow everything.
struct AdminGrant {
  std::vector<std::string> permissions;
  /// Of the names of shows and channels.
  std::string prefix;

  bool operator==(const AdminGrant&) const = default;
};

struct TokenVerdict {
  /// Never quotes the token. The other fields are set only without it.
  std::optional<std::string> refusal;
  /// Either can be revoked.
  std::string token_id;
  std::string key_id;
  bool is_for_all_channels = false;
  PublishGrant grant;
  AdminGrant admin_grant;
};

}  // namespace tracksplit
