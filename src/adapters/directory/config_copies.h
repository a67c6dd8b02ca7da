#pragma once

#include <map>

#include "protocol/peer/control_messages.h"

namespace tracksplit {

/// Gives `config` the newer parameters and the larger reservation of itself and `other`.
void merge_config(std::optional<ChannelConfig>& config, ChannelConfig other);

/// Merges the nodes' copies of channel configurations by version. A node gets updates only for the channels
/// that it serves, so even the newest view can hold an outdated copy.
class ConfigCopies {
 public:
  void add_copy(ChannelId channel, ChannelConfig config);
  /// Moves the configurations out of the entries of `update`.
  void take_copies(DirectoryUpdate& update);
  /// Gives `channel` the newest of its own configuration and the copies.
  void update_entry(ChannelEntry& channel) const;

 private:
  /// By id and name, because a copy from before a rollback of the directory may be of another channel.
  std::map<std::pair<ChannelId, std::string>, std::optional<ChannelConfig>> configs_;
};

}  // namespace tracksplit
