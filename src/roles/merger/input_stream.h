#pragma once

#include "roles/merger/backup_tracker.h"
#include "roles/merger/cue_logger.h"
#include "roles/merger/input_replay.h"
#include "roles/merger/pause_timer.h"
#include "roles/merger/payload_fetcher.h"
#include "roles/merger/progress_reporter.h"
#include "roles/merger/unit_logger.h"
#include "roles/merger/waiting_streams.h"

namespace tracksplit {

/// The publisher's stream at a channel's leader. It decides which connection publishes and when the stream
/// ends, and passes that connection's units through an InputQueue, the UnitLogger and a ProgressReporter.
class InputStream {
 public:
  /// `append` logs a record and applies it to `state` before it returns.
  InputStream(Runtime& runtime, ChannelId channel, Term term, const MergeState& state,
              std::function<void(Record)> append, const Timing& links = default_timing);
  /// Tells the ingest to find the next leader.
  ~InputStream();
  InputStream(const InputStream&) = delete;
  InputStream& operator=(const InputStream&) = delete;

  void handle_message(Link& link, const OpenInput& message);
  void handle_message(Link& link, InputUnit message);
  void handle_message(Link& link, const ReplayOffer& message);
  void handle_message(Link& link, ReplayUnit message) { replay_.handle_message(link, std::move(message)); }
  void handle_message(Link& link, const ReplayEnd& message) { replay_.handle_message(link, message); }
  void handle_message(Link& /*link*/, PayloadReply message) { payloads_.handle_reply(std::move(message)); }
  void handle_message(Link& link, const SuspendInput& message);
  void handle_message(Link& /*link*/, InputCue message) { cues_.add_cue(std::move(message)); }
  void handle_message(Link& /*link*/, const ReplayCues& message) { cues_.restore_cues(message.cues); }
  void handle_message(Link& link, const InputDeferred& message);
  void handle_message(Link& link, const EndInput& message);
  /// Without `stream`, it closes all streams of `link`.
  void close(const Link& link, const std::optional<StreamKey>& stream);
  void close_all(const Link& link) { close(link, std::nullopt); }

  /// Logs the waiting units that the pacers allow.
  void admit_units();
  std::optional<ReplayedOutput> take_replayed_output() { return replay_.take_replayed_output(); }
  /// Units that a takeover has cut may be about to be logged at once.
  bool is_replay_pending() const { return replay_.is_active() || replay_.awaits_offers(); }
  /// See ProgressReporter::send_committed.
  void acknowledge_units(LogIndex commit_index, const std::function<bool()>& is_delivery_lagging = {});
  /// Ends the stream if its publisher has been away or idle for too long, and outputs the last units of a
  /// silent one.
  void handle_tick();
  /// Ends the stream, unless a replay may be pending: then call it again. Units that are still waiting are
  /// not acknowledged.
  void end_stream();
  /// Call it before the first message, and at each change of the entry.
  void follow_entry(const ChannelEntry& entry);
  /// Fills in the fields about the timeline and its end.
  void describe_timeline(ChannelReport& report) const;
  bool has_publisher() const { return publisher_.has_value(); }
  NodeId get_ingest() const { return publisher_ ? publisher_->route.link->get_peer() : NodeId::none; }
  /// See OpenInput::has_full_ring.
  bool has_full_ring() const { return publisher_ && publisher_->has_full_ring; }
  void prefetch_members() const {
    if (!publisher_) return;
    publisher_->queue.prefetch_front();
    publisher_->progress.prefetch_back();
  }

 private:
  struct Publisher {
    enum class State : uint8_t { sending, ending };

    InputRoute route;
    bool is_backup = false;
    bool has_full_ring = false;
    InputQueue queue;
    ProgressReporter progress;
    State state = State::sending;
  };
  /// An earlier connection of the current session.
  struct PreviousStream {
    InputRoute route;
    Instant deadline;
  };
  /// From the ChannelEntry.
  struct EntryState {
    bool is_ended_by_operator = false;
    /// An operator has announced the broadcast.
    bool expects_publisher = false;
  };

  bool is_current(const Link& link, const StreamKey& stream) const {
    return publisher_ && publisher_->route.matches(link, stream);
  }
  void open_input(Link& link, const OpenInput& request);
  void start_session(Link& link, const OpenInput& request);
  /// `is_resumed` means that the session is the one that has published so far.
  void replace_publisher(Link& link, const OpenInput& request, bool is_resumed);
  void continue_replay();
  void disconnect_ingest(Error error);
  void close_previous_stream();
  /// Returns true if `stream` may add input. Input on the current stream closes the previous one.
  bool accept_input(const Link& link, const StreamKey& stream);
  void log_due_suspensions();
  /// Among backups, the end of one session does not end the stream while another waits to continue it.
  bool is_successor_waiting() const;
  void check_pause();
  /// Of a stream that has ended. It is empty unless the cause was a lack of capacity.
  const std::string& get_end_reason() const {
    return end_reason_.empty() ? input_.suspension_reason : end_reason_;
  }

  const InputLog log_;
  Runtime& runtime_ = log_.runtime;
  const InputState& input_ = log_.input;
  DurableTimeline timeline_{log_};
  GapLogger gaps_{log_, timeline_};
  UnitLogger units_{log_, timeline_, gaps_};
  CueLogger cues_{log_};
  InputReplay replay_;
  PayloadFetcher payloads_{log_};
  WaitingStreams waiting_;
  /// end_stream waits for the replay.
  bool is_end_deferred_ = false;
  BackupTracker backups_;
  PauseTimer pause_timer_;
  std::optional<EntryState> entry_;
  std::optional<Publisher> publisher_;
  /// Its units are admitted until `publisher_` sends one, so that a change of ingest causes no pause.
  std::optional<PreviousStream> previous_;
  uint32_t highest_attempt_ = 0;
  /// Set if the cluster ends the stream for a cause that the publisher must learn.
  std::optional<Error> end_cause_;
  /// See EndInput::reason.
  std::string end_reason_;
};

}  // namespace tracksplit
