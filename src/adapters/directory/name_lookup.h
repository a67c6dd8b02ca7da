#pragma once

#include "adapters/directory/directory_view.h"
#include "adapters/links/link_pool.h"
#include "protocol/peer/watch_messages.h"

namespace tracksplit {

/// Asks mergers for the entries of names: first the holders of a name's route, and then the replicas of its
/// latest entry or, without one, the next mergers of the ranking. It asks the next merger when the last one
/// has answered or is late, until the owner cancels the lookup.
class NameLookup {
 public:
  struct Handlers {
    std::function<void(NameEntries)> on_answer;
    /// All mergers have been asked, and one has answered. Without any answer, the lookup starts again.
    std::function<void(const std::string& name)> on_end;
  };

  /// The time that a coordinator or a merger has for its answer before a further merger is asked.
  static constexpr Duration hedge_delay = default_timing.get_min_jitter();

  NameLookup(Runtime& runtime, const DirectoryView& view, Hello self, bool needs_configs, Handlers handlers);

  /// A running lookup only starts earlier.
  void start_lookup(const std::string& name, Duration delay);
  void cancel_lookup(const std::string& name) { lookups_.erase(name); }
  void close_unused_links();

 private:
  struct Lookup {
    Instant next_time;
    /// When the latest merger was asked.
    Instant request_time;
    std::set<NodeId> asked;
    std::set<NodeId> unanswered;
  };

  void advance_lookups();
  /// Returns false if the lookup has ended.
  bool advance_lookup(const std::string& name, Lookup& lookup);
  const NodeEntry* find_next_merger(const std::string& name, const Lookup& lookup) const;
  void send_request(Link& link, const std::string& name) const;
  void handle_link_up(Link& link) const;
  void handle_frame(const Link& link, const Frame& frame);
  void schedule_lookup(Lookup& lookup, Instant time);

  Runtime& runtime_;
  const DirectoryView& view_;
  const bool needs_configs_;
  Handlers handlers_;
  LinkPool links_;
  /// When each dialed merger was last asked.
  std::map<NodeId, Instant> use_times_;
  std::map<std::string, Lookup> lookups_;
  Instant next_time_ = Instant::max();
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
