#pragma once

#include <deque>

#include "roles/coordinator/channels/parameter_changes.h"
#include "roles/coordinator/pipelines/stage_trials.h"
#include "roles/coordinator/shows/show.h"

namespace tracksplit {

/// Stores the edits of shows, one at a time for each name, and keeps live broadcasts in step with them.
/// The live broadcast, or else a processor, tries new stage parameters first, so that no show keeps what a
/// stage rejects.
class ShowUpdater {
 public:
  /// Returns the edited show, or nothing to delete it. It may run several times. Throws
  /// std::invalid_argument.
  using EditFunction = std::function<std::optional<Show>(const Show*)>;
  using ReplyHandler = ParameterChanges::ReplyHandler;

  ShowUpdater(ClusterState& state, ParameterChanges& parameter_changes, StageTrials& trials,
              std::function<Duration()> get_unix_time)
      : state_(state),
        parameter_changes_(parameter_changes),
        trials_(trials),
        get_unix_time_(std::move(get_unix_time)) {}

  /// With `must_exist`, the reply is not_found unless the show exists. It has no message if it is ok.
  void edit_show(const std::string& name, bool must_exist, EditFunction edit, ReplyHandler on_reply,
                 std::optional<SourceTime> change_time = {});
  /// Leaders report each start and first unit, and again to each new coordinator.
  void handle_report(const ChannelReport& report);
  void check_timeouts();

 private:
  struct Edit {
    bool must_exist = false;
    EditFunction apply;
    ReplyHandler on_reply;
    /// From which frame a live broadcast draws the edit's overlay; empty for at once.
    std::optional<SourceTime> change_time;
    bool has_had_trial = false;
  };

  /// What an update waits for: a processor or the broadcast that tries the first edit, or the broadcast on
  /// its way to the stored show.
  enum class Phase : uint8_t { idle, checking_edit, trying_edit, following_show };

  struct Update {
    std::deque<Edit> edits;
    Phase phase = Phase::idle;
    ChannelId changed_channel = ChannelId::none;
    std::optional<AdminReply> change_result;
    /// After the broadcast has failed to follow the stored show.
    Duration retry_delay{};
    Instant retry_time;
  };

  /// Runs until it must wait, and erases the update once it is complete.
  void advance_update(const std::string& name);
  void handle_change_result(Update& update, const AdminReply& result);
  /// Returns nothing while the edit waits for the broadcast.
  std::optional<AdminReply> advance_edit(const std::string& name, Update& update);
  /// Returns whether a processor must first accept the parameters of `show`.
  bool start_trial(const std::string& name, const Show& show, const Show* stored, Update& update);
  /// Returns whether `channel` must change before it has the parameters of `show`.
  bool start_next_change(const ChannelEntry& channel, const Show& show, Update& update, Phase phase);
  /// Returns false while it waits.
  bool follow_show(const std::string& name, Update& update);
  const ChannelEntry* find_live_channel(const std::string& name) const;

  ClusterState& state_;
  ParameterChanges& parameter_changes_;
  StageTrials& trials_;
  std::function<Duration()> get_unix_time_;
  std::map<std::string, Update> updates_;
  /// Hashes of the checks that processors have recently passed. Many shows share their parameters.
  std::set<size_t> passed_checks_;
  Instant passed_checks_end_time_;
};

}  // namespace tracksplit
