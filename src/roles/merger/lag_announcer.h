#pragma once

#include <map>
#include <set>

#include "adapters/links/link_pool.h"

namespace tracksplit {

/// Tells ingests and edges whether this merger's event loop lags; see MergerLag.
class LagAnnouncer {
 public:
  LagAnnouncer(Runtime& runtime, LinkPool& links);
  ~LagAnnouncer();
  LagAnnouncer(const LagAnnouncer&) = delete;
  LagAnnouncer& operator=(const LagAnnouncer&) = delete;

  void add_link(Link& link);
  /// Answers once all links are read, because entries and results can queue while units do not.
  void add_probe(const Link& link);
  void handle_tick();

 private:
  void announce_lag(bool is_lagging);
  void answer_probes();

  Runtime& runtime_;
  LinkPool& links_;
  std::set<LinkId> link_ids_;
  std::map<LinkId, Instant> probe_deadlines_;
  std::unique_ptr<Timer> answer_timer_ = runtime_.create_timer([this] { answer_probes(); });
  Instant lag_end_time_;
  bool is_lagging_ = false;
};

}  // namespace tracksplit
