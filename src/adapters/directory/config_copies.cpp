#include "adapters/directory/config_copies.h"

#include "base/core/reservation.h"

namespace tracksplit {
namespace {

/// Coordinators before peer protocol 4 do not count `revision`, so the parameters come first.
std::pair<uint64_t, uint32_t> get_config_order(const ChannelConfig& config) {
  return {get_parameters_revision(config), config.revision};
}

}  // namespace

void merge_config(std::optional<ChannelConfig>& config, ChannelConfig other) {
  if (!config) {
    config = std::move(other);
    return;
  }
  if (get_config_order(other) > get_config_order(*config)) std::swap(*config, other);
  adopt_reservation(*config, other);
}

void ConfigCopies::add_copy(ChannelId channel, ChannelConfig config) {
  std::optional<ChannelConfig>& newest = configs_[{channel, config.request.name}];
  merge_config(newest, std::move(config));
}

void ConfigCopies::take_copies(DirectoryUpdate& update) {
  for (ChannelEntry& channel : update.channels) {
    if (channel.config) add_copy(channel.id, *std::exchange(channel.config, std::nullopt));
  }
}

void ConfigCopies::update_entry(ChannelEntry& channel) const {
  const auto found = configs_.find({channel.id, channel.name});
  if (found != configs_.end()) merge_config(channel.config, found->second.value());
}

}  // namespace tracksplit
