#pragma once

#include <map>

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"
#include "roles/ingest/send_window.h"

namespace tracksplit {

/// Decides which streams need a SendWindow. Their backlog then waits in the ingest, which discards it if the
/// channel ends, and not in a socket or a disk queue, where it delays all channels.
class InputPacer {
 public:
  explicit InputPacer(const Directory& directory) : directory_(directory) {}

  /// Returns true if `message` differs from the previous one of `merger`.
  bool set_lag(NodeId merger, const MergerLag& message);
  bool has_lagging_merger() const { return !lags_.empty(); }
  /// Counts and orders the directory's live channels.
  void update_channels();
  /// Returns nothing unless the commits of `channel` wait for a lagging merger.
  std::optional<SendWindow::Options> find_window_options(ChannelId channel, const Link& leader_link) const;

 private:
  const Directory& directory_;
  std::map<NodeId, MergerLag> lags_;
  std::map<NodeId, size_t> led_channel_counts_;
  /// The sorted timeline_start of each live channel. Empty while all channels have equal priority.
  std::vector<ChannelId> timeline_starts_;
};

}  // namespace tracksplit
