#pragma once

#include <string>

#include "protocol/stored/directory_entries.h"

namespace tracksplit {

/// Returns the lowest incarnation of `name` that continues `earlier`, in any state, or null. The latest
/// incarnation of a name can be several steps ahead, or belong to a later broadcast. `view` is a Directory or
/// a DirectoryView, and need not hold `earlier` any more.
template <class View>
const ChannelEntry* find_next_incarnation(const View& view, const std::string& name, ChannelId earlier) {
  const ChannelEntry* latest = view.find_channel_by_name(name);
  if (latest == nullptr || latest->id <= earlier) return nullptr;
  // The timelines of one name do not overlap, so only the first later incarnation can continue `earlier`.
  auto item = view.get_channels().upper_bound(earlier);
  while (item->second.name != name) ++item;
  return item->second.is_continuation_of(earlier) ? &item->second : nullptr;
}

/// Returns the highest incarnation of `name` that continues `earlier`, in any state, or null.
template <class View>
const ChannelEntry* find_last_continuation(const View& view, const std::string& name, ChannelId earlier) {
  const ChannelEntry* last = nullptr;
  while (const ChannelEntry* next = find_next_incarnation(view, name, last == nullptr ? earlier : last->id))
    last = next;
  return last;
}

/// Returns the highest incarnation that `later` continues, or null.
template <class View>
const ChannelEntry* find_previous_incarnation(const View& view, ChannelId later) {
  auto item = view.get_channels().find(later);
  if (item == view.get_channels().end()) return nullptr;
  const ChannelEntry& successor = item->second;
  while (item != view.get_channels().begin() && successor.is_continuation_of((--item)->first)) {
    if (item->second.name == successor.name) return &item->second;
  }
  return nullptr;
}

/// The ids that are reserved from ChannelEntry::salvage_incarnation on. The second one is for a viewer whose
/// live salvage continues with that of a shorter log.
inline constexpr uint64_t salvage_incarnation_count = 2;

inline bool is_salvage_incarnation(const ChannelEntry& channel, ChannelId id) {
  return channel.salvage_incarnation != ChannelId::none && id >= channel.salvage_incarnation &&
         to_integer(id) - to_integer(channel.salvage_incarnation) < salvage_incarnation_count;
}

/// Returns the incarnation that has reserved `id` for its live salvage, or null.
template <class View>
const ChannelEntry* find_salvaged_incarnation(const View& view, ChannelId id) {
  for (auto item = view.get_channels().lower_bound(id); item != view.get_channels().begin();) {
    if (is_salvage_incarnation((--item)->second, id)) return &item->second;
  }
  return nullptr;
}

}  // namespace tracksplit
