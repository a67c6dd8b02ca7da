#pragma once

#include "channel/lease/lease_table.h"
#include "channel/merge/channel_log_builder.h"

namespace tracksplit {

/// A LeaseTable for one video track with a frame every 50 ms and a keyframe every 20 frames, and model
/// processors that answer its messages. Each command returns the effects that it caused.
///
///   start COUNT DECLARED_MS LATENCY_MS STARTUP_MS   creates processors 1 to COUNT, and the first leader
///   audio REPLAY_MS                                 before `start`: adds an audio track with that
///   max_replay_ms run MS                                          publishes frames and delivers answers idle
///   MS                                         the same without new frames latency NODE MS applies to the
///   units that the node receives from now on suspect NODE, silence NODE, wake NODE           a node answers
///   nothing until it wakes deliver NODE                                    its due answers, without a tick
///   load TRACK MS                                   new stages are programs: warm at once, ready with their
///                                                   first result, and working off a backlog at twice real
///                                                   time
///   hang POSITION                                   no stage answers that unit or any later one
///   reject VERSION                                  new stages with these parameters fail
///   avoid NODE
///   disconnect NODE, drain NODE, fail NODE          `fail` reports a stage error for the node's latest lease
///   break NODE                                      the node answers each later offer with a stage error
///   viewers COUNT
///   report                                          prints what the leader reports about the channel's start
///   moves                                           prints the recent moves, as the events name them
///   change VERSION, confirm, withdraw               the coordinator's steps of a ParameterChange
///   elect                                           replaces the leader
class ScriptedChannel {
 public:
  std::string run_command(const std::string& command);

 private:
  using Answer = std::variant<WorkResult, LeaseAccepted, LeaseRefused, LeaseWarm>;
  struct Processor {
    ProcessorHandle view;
    Duration latency{};
    LeaseKey last_lease;
    std::multimap<Instant, Answer> answers;
    bool has_broken_stage = false;
  };
  struct Stage {
    Instant ready_time;
    bool has_live_input = false;
    uint32_t parameters_version = 0;
    bool is_program = false;
    bool is_hung = false;
  };
  /// Equal effects at consecutive positions share a line.
  struct Line {
    std::string text;
    Instant first_time;
    Instant last_time;
    std::optional<Position> first_position;
    Position last_position{};
  };

  void start_channel(int processor_count, Duration declared_latency, Duration latency);
  void change_processor(const std::string& action, NodeId node, Duration duration);
  void elect_leader();
  void advance_time(Duration duration, bool is_publishing);
  void deliver_answers(Processor& processor);
  void perform_effects();
  void handle_message(Processor& processor, const Work& work);
  template <class Message>
  void handle_message(Processor& processor, const Message& message);
  void add_line(std::string text, std::optional<Position> position = std::nullopt);

  Instant now_{1h};
  const Instant start_time_ = now_;
  Duration startup_time_{};
  std::optional<Duration> audio_replay_time_;
  std::map<TrackIndex, Duration> load_times_;
  std::optional<Position> hang_position_;
  std::optional<uint32_t> rejected_version_;
  Term term_{};
  LeaseTiming timing_;
  LeaseTotals counters_;
  LeaseEffects effects_;
  WorkBudget budget_;
  ProcessorPlacement placement_;
  std::map<NodeId, Processor> processors_;
  std::map<Epoch, Stage> stages_;
  std::optional<ChannelLogBuilder> log_;
  std::optional<LeaseTable> table_;
  std::vector<Line> lines_;
};

}  // namespace tracksplit
