#pragma once

#include <map>
#include <set>

#include "adapters/directory/directory.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/channel_rank.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// Tells ingests, edges and mergers whether this merger's event loop or disk lags; see MergerLag. It also
/// gives its ingests one cutoff; see MergerCutoff and MergerChannels.
class LagAnnouncer {
 public:
  LagAnnouncer(Runtime& runtime, const Directory& directory, LinkPool& links);
  ~LagAnnouncer();
  LagAnnouncer(const LagAnnouncer&) = delete;
  LagAnnouncer& operator=(const LagAnnouncer&) = delete;

  void add_link(Link& link);
  void handle_tick(bool lacks_disk_bandwidth);
  void set_proposal(const Link& link, const ChannelRank& cutoff);
  bool has_cutoff() const { return cutoff_ != no_cutoff; }

 private:
  MergerLag measure_lag(bool lacks_disk_bandwidth);
  void announce_lag();
  void update_cutoff();
  void announce_channels();
  template <class Message>
  void send_to_ingests(const Message& message);

  Runtime& runtime_;
  const Directory& directory_;
  LinkPool& links_;
  std::set<LinkId> link_ids_;
  Instant lag_end_time_;
  Instant saturation_end_time_;
  MergerLag announcement_;
  std::map<LinkId, ChannelRank> proposals_;
  ChannelRank cutoff_ = no_cutoff;
  /// As last announced; empty while this merger neither lags nor has a cutoff.
  MergerChannels channels_;
  Instant next_channel_announcement_time_;
};

}  // namespace tracksplit
