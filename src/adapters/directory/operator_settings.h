#pragma once

// What `channel create` has set for a name. It holds until an operator ends or stops the channel.

#include <set>

#include "base/core/channel_settings.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Empty fields are not set.
struct OperatorSettings {
  static constexpr size_t base_field_count = 3;
  ChannelSettings settings;
  /// See ChannelConfig::operator_kbps and operator_max_kbps.
  PerSource<uint32_t> reserved_kbps;
  PerSource<uint32_t> max_kbps;

  bool operator==(const OperatorSettings&) const = default;
};

/// Returns the settings for the publishers of the broadcast of `config`.
OperatorSettings get_operator_settings(const ChannelConfig& config);
/// Returns those that later broadcasts in the format of `channel` inherit from it.
OperatorSettings get_lasting_settings(const ChannelEntry& channel);

/// Returns the block that keeps the lasting settings of `channel`, which must have a configuration.
AccessBlock make_settings_block(const ChannelEntry& channel);
/// Returns the settings of `block` for a broadcast in `format`.
OperatorSettings read_settings_block(const AccessBlock& block, MediaFormat format);

/// Returns the settings for the next publisher of `name`, whose `latest` incarnation may be null.
OperatorSettings get_operator_settings(const std::set<AccessBlock>& blocks, const std::string& name,
                                       const ChannelEntry* latest, MediaFormat format);
/// `view` is a Directory or a DirectoryView.
template <class View>
OperatorSettings get_operator_settings(const View& view, const std::string& name, MediaFormat format) {
  return get_operator_settings(view.get_blocks(), name, view.find_channel_by_name(name), format);
}

}  // namespace tracksplit
