#pragma once

#include <deque>

#include "adapters/directory/coordinator_session.h"
#include "adapters/directory/directory.h"
#include "adapters/directory/name_lookup.h"

namespace tracksplit {

/// Keeps the entries of the watched names, and no others, in the view of an ingest or an edge. They come from
/// the active coordinator, or from mergers if there is none or it is late.
class NameWatches {
 public:
  static constexpr Duration lookup_timeout = default_timing.get_stall_timeout();

  /// `on_channel_change` is that of Directory::Handlers.
  NameWatches(Runtime& runtime, DirectoryView& view, CoordinatorSession& session, Hello self, Role role,
              std::function<void(ChannelId)> on_channel_change);

  // See Directory.
  NameWatch watch_name(const std::string& name, const std::function<void()>& on_lookup_end);
  bool is_name_known(const std::string& name) const;
  bool is_incarnation_removed(const std::string& name, ChannelId channel) const;

  /// The coordinator has accepted the registration.
  void handle_session_start();
  void handle_session_end();
  void handle_message(NameEntries answer);
  void handle_message(const WatchConfirmed& message);
  /// Removes the entries that the coordinator has sent for an earlier watch of their name.
  void filter_update(DirectoryUpdate& update) const;
  /// Without a session: asks the mergers for all names again.
  void refresh_names();

 private:
  struct Waiter {
    /// In observed time.
    Instant deadline;
    /// Null once it has run.
    std::function<void()> on_lookup_end;
  };
  struct Name {
    NameWatch watch = std::make_shared<char>();
    Instant use_time;
    /// Of its latest WatchNames in this session, or zero.
    uint64_t serial = 0;
    bool is_known = false;
    /// The highest bound that has held for the name; see NameEntries.
    ChannelId next_channel_id = ChannelId::none;
    std::vector<std::shared_ptr<Waiter>> waiters;
  };

  /// The coordinator sends every change of the name.
  bool is_confirmed(const Name& state) const {
    return state.serial != 0 && state.serial <= confirmed_serial_;
  }
  void add_name(WatchNames& request, const std::string& name, Name& state);
  void send_watch(const std::string& name, Name& state);
  void handle_merger_answer(NameEntries answer);
  /// Returns whether the view has changed.
  bool merge_entries(Name& state, NameEntries answer);
  /// An ingest cannot act on a merger's answer without the latest configuration.
  bool has_needed_config(const std::string& name) const;
  static void mark_known(Name& state);
  void expire_waiters();
  void drop_unused_names();

  Runtime& runtime_;
  DirectoryView& view_;
  CoordinatorSession& session_;
  const bool needs_configs_;
  std::function<void(ChannelId)> on_channel_change_;
  NameLookup lookup_;
  std::map<std::string, Name> names_;

  bool has_session_ = false;
  uint64_t last_serial_ = 0;
  uint64_t confirmed_serial_ = 0;
  /// With the serials of their WatchNames, which ascend.
  std::deque<std::pair<uint64_t, std::string>> unconfirmed_names_;
  /// By deadline.
  std::deque<std::shared_ptr<Waiter>> waiters_;
  std::unique_ptr<Timer> waiter_timer_;
  PeriodicTimer sweep_timer_;
};

}  // namespace tracksplit
