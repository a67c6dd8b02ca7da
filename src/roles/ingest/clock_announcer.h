#pragma once

#include <set>

#include "adapters/links/link_pool.h"
#include "adapters/links/node_clocks.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

/// Lets every linked merger measure the clock of this ingest's arrival stamps, before it may have to lead.
class ClockAnnouncer {
 public:
  ClockAnnouncer(Runtime& runtime, LinkPool& links, NodeClocks& clocks)
      : runtime_(runtime), links_(links), clocks_(clocks) {}

  void handle_link_up(Link& link) {
    link_ids_.insert(link.get_id());
    link.send(IngestClock{clocks_.read_own_clock()});
  }

  void handle_tick() {
    const ClockReading reading = clocks_.read_own_clock();
    if (std::exchange(announced_clock_, reading.clock) == reading.clock && runtime_.now() < next_time_)
      return;
    next_time_ = runtime_.now() + NodeClocks::measurement_window / 2;
    std::erase_if(link_ids_, [&](LinkId id) {
      Link* link = links_.find(id);
      if (link == nullptr || !link->is_up()) return true;
      link->send(IngestClock{reading});
      return false;
    });
  }

 private:
  Runtime& runtime_;
  LinkPool& links_;
  NodeClocks& clocks_;
  std::set<LinkId> link_ids_;
  ClockId announced_clock_ = ClockId::none;
  Instant next_time_;
};

}  // namespace tracksplit
