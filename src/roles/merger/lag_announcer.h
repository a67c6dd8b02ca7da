#pragma once

#include <set>

#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// Tells ingests, edges and mergers whether this merger's event loop or disk lags; see MergerLag.
class LagAnnouncer {
 public:
  LagAnnouncer(Runtime& runtime, LinkPool& links);
  ~LagAnnouncer();
  LagAnnouncer(const LagAnnouncer&) = delete;
  LagAnnouncer& operator=(const LagAnnouncer&) = delete;

  void add_link(Link& link);
  void handle_tick(bool lacks_disk_bandwidth);

 private:
  void announce_lag();

  Runtime& runtime_;
  LinkPool& links_;
  std::set<LinkId> link_ids_;
  Instant lag_end_time_;
  MergerLag announcement_;
};

}  // namespace tracksplit
