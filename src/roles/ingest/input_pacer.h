#pragma once

#include <map>

#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"
#include "roles/ingest/input_budget.h"

namespace tracksplit {

/// Limits the units in flight to each lagging merger. The backlog then waits in the ingest, which can choose
/// the channels to serve, and not in a socket, where it delays all of them.
class InputPacer {
 public:
  /// `stream_count` is the number of input streams on `link`.
  void handle_lag(const Link& link, const MergerLag& message, size_t stream_count, Instant now);
  void remove_link(const Link& link) { budgets_.erase(link.get_id()); }

  bool can_send(const Link& link) const;
  void send_unit(Link& link, const InputUnit& message);

 private:
  std::map<LinkId, InputBudget> budgets_;
};

}  // namespace tracksplit
