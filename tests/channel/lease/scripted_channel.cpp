#include "channel/lease/scripted_channel.h"

#include <sstream>

namespace tracksplit {
namespace {

constexpr Duration frame_interval = 50ms;
constexpr uint64_t keyframe_interval = 20;
constexpr Duration tick_interval = 10ms;
constexpr TrackIndex audio_track = 1;

std::string format_epoch(Epoch epoch) { return fmt::format("{}.{}", epoch.term, epoch.counter); }

const char* get_reservation_name(Reservation reservation) {
  return std::array{"planned", "failover", "optional_move", "duplicate", "standby"}.at(
      to_integer(reservation));
}

}  // namespace

std::string ScriptedChannel::run_command(const std::string& command) {
  std::string name;
  std::array<int, 4> values{};
  std::istringstream(command) >> name >> values[0] >> values[1] >> values[2] >> values[3];
  if (name == "start") {
    startup_time_ = values[3] * 1ms;
    start_channel(values[0], values[1] * 1ms, values[2] * 1ms);
  } else if (name == "audio") {
    audio_replay_time_ = values[0] * 1ms;
    return "";
  } else if (name == "load") {
    load_times_[values[0]] = values[1] * 1ms;
  } else if (name == "hang") {
    hang_position_ = static_cast<Position>(values[0]);
  } else if (name == "reject") {
    rejected_version_ = values[0];
  } else if (name == "run" || name == "idle") {
    advance_time(values[0] * 1ms, name == "run");
  } else if (name == "viewers") {
    table_->set_viewer_count(values[0]);
  } else if (name == "change") {
    log_->config.parameter_change = {static_cast<uint32_t>(values[0]), {video_track}};
    if (audio_replay_time_) log_->config.parameter_change.tracks.push_back(audio_track);
  } else if (name == "confirm" || name == "withdraw") {
    if (name == "confirm") log_->config.parameter_change.apply_to(log_->config.tracks[video_track].stage);
    log_->config.parameter_change.tracks.clear();
  } else if (name == "elect") {
    elect_leader();
  } else if (name == "moves") {
    for (const LeaseMove& move : table_->get_recent_moves())
      add_line(fmt::format("moved from node {} to {}: {}", to_integer(move.from), to_integer(move.to),
                           move.reason));
  } else if (name == "report") {
    add_line(fmt::format("is_started={} has_exhausted_pool={}", table_->is_started(),
                         table_->find_exhausted_pool().has_value()));
  } else {
    change_processor(name, static_cast<NodeId>(values[0]), values[1] * 1ms);
  }
  perform_effects();

  std::string output;
  for (const Line& line : std::exchange(lines_, {})) {
    output += fmt::format("{} ms: {}", (line.first_time - start_time_) / 1ms, line.text);
    if (line.first_position) output += fmt::format(" {}", *line.first_position);
    if (line.first_position && line.last_position != line.first_position) {
      output += fmt::format("..{} until {} ms", line.last_position, (line.last_time - start_time_) / 1ms);
    }
    output += '\n';
  }
  if (const uint64_t count = std::exchange(counters_.fenced_result_count, 0)) {
    output += fmt::format("fenced_result_count={}\n", count);
  }
  if (const auto result = table_->find_parameter_result())
    output += fmt::format("parameters {}: {}\n", result->version, result->error.value_or("applied"));
  return output.empty()
             ? ""
             : output + fmt::format("state={}\n", get_state_name(table_->get_tracks()[0].get_state()));
}

void ScriptedChannel::start_channel(int processor_count, Duration declared_latency, Duration latency) {
  for (int index = 1; index <= processor_count; ++index) {
    const auto node = static_cast<NodeId>(index);
    const ProcessorView view{.health = ProcessorHealth::responsive,
                             .load = ProcessorLoad{},
                             .is_in_window = true,
                             .entry = {.id = node, .capacity_microcores = 1'000'000}};
    processors_[node] = {placement_.get_processors()[node] = std::make_shared<ProcessorView>(view), latency};
  }
  placement_.set_covers_pool(true);
  log_.emplace(
      ChannelConfig{.request = {.rates = {{frame_interval}, {audio_replay_time_ ? frame_interval : 0us}}},
                    .tracks = {{.name = "video", .stage = {.max_latency = declared_latency}},
                               {.name = "audio",
                                .source = Source::audio,
                                .stage = {.max_latency = declared_latency,
                                          .max_replay_time = audio_replay_time_.value_or(0us)}}},
                    .outputs = {{"es", audio_track}}});
  elect_leader();
}

void ScriptedChannel::change_processor(const std::string& action, NodeId node, Duration duration) {
  using enum ProcessorHealth;
  const std::map<std::string, ProcessorHealth> healths{
      {"suspect", suspected}, {"silence", silent}, {"wake", responsive}, {"disconnect", disconnected}};
  Processor& processor = processors_.at(node);
  if (action == "latency") {
    processor.latency = duration;
  } else if (action == "drain") {
    processor.view->load->is_draining = true;
  } else if (action == "deliver") {
    deliver_answers(processor);
  } else if (action == "avoid") {
    processor.view->entry.is_avoided = true;
  } else if (action == "block_input") {
    processor.view->health = suspected;
    processor.view->receives_input = false;
  } else if (action == "break") {
    processor.has_broken_stage = true;
  } else if (action == "fail") {
    table_->handle_message(node, LeaseRefused{processor.last_lease, true, "crash"}, now_);
  } else {
    processor.view->health = healths.at(action);
    if (action == "disconnect") table_->handle_disconnect(node, now_);
  }
}

void ScriptedChannel::elect_leader() {
  if (table_) table_->detach_leases();
  log_->append(TermStartRecord{});
  table_.emplace(LeaseEnvironment{{&placement_, &placement_}, timing_, counters_, effects_, budget_},
                 ChannelId{1}, ++term_, log_->state, now_);
  table_->handle_tick(LogIndex{}, now_);
}

void ScriptedChannel::advance_time(Duration duration, bool is_publishing) {
  for (const Instant end = now_ + duration; now_ < end; now_ += tick_interval) {
    if (is_publishing && (now_ - start_time_) % frame_interval == 0us) {
      const Position position = log_->state.get_buffers().get_units().video.get_end();
      log_->add_unit(Source::video, now_ - start_time_, frame_interval,
                     to_integer(position) % keyframe_interval == 0);
      if (audio_replay_time_) log_->add_unit(Source::audio, now_ - start_time_, frame_interval);
      perform_effects();
    }
    for (auto& item : processors_) deliver_answers(item.second);
    table_->handle_tick(LogIndex{log_->records.size()}, now_);
    perform_effects();
  }
}

void ScriptedChannel::deliver_answers(Processor& processor) {
  auto& answers = processor.answers;
  while (processor.view->is_responsive() && !answers.empty() && answers.begin()->first <= now_) {
    std::visit(
        [&](auto answer) { table_->handle_message(processor.view->entry.id, std::move(answer), now_); },
        answers.extract(answers.begin()).mapped());
    perform_effects();
  }
}

void ScriptedChannel::perform_effects() {
  for (Record& record : std::exchange(effects_.records, {})) {
    if (const auto* grant = std::get_if<GrantRecord>(&record)) {
      add_line(fmt::format("grant {} to node {} with {} reference frames at", format_epoch(grant->epoch),
                           to_integer(grant->processor), grant->reference_frames.size()),
               grant->first_position);
    } else if (const auto* candidate = std::get_if<CandidateRecord>(&record)) {
      add_line("log candidate " + format_epoch(candidate->epoch));
    } else if (const auto& decision = std::get<DecisionRecord>(record); decision.epoch != Epoch{}) {
      add_line(fmt::format("decide {}", format_epoch(decision.epoch)), decision.position);
    } else {
      constexpr std::array reasons{"none", "deadline", "no_processor", "stage_error"};
      add_line(fmt::format("fallback ({})", reasons.at(to_integer(decision.fallback_reason))),
               decision.position);
    }
    log_->append(std::move(record));
  }
  table_->scatter_units(now_);
  for (const LeaseEffects::Message& message : std::exchange(effects_.messages, {})) {
    std::visit([&](const auto& body) { handle_message(processors_.at(message.processor->entry.id), body); },
               message.body);
  }
}

void ScriptedChannel::handle_message(Processor& processor, const Work& work) {
  const std::string epoch = format_epoch(work.lease.epoch);
  if (work.unit.has_flag(unit_flags::decode_only))
    return add_line("send " + epoch + " decode-only", work.position);
  Stage& stage = stages_.at(work.lease.epoch);
  const bool is_first = !std::exchange(stage.has_live_input, true);
  if (is_first) add_line("send " + epoch + " units from", work.position);
  stage.is_hung |= work.position == hang_position_;
  if (stage.is_hung) return;
  const Instant start_time = std::max(now_, stage.ready_time);
  if (stage.is_program) {
    stage.ready_time = start_time + frame_interval / 2;
    const LeaseAccepted acceptance{work.lease, true, load_times_.at(work.lease.track),
                                   stage.parameters_version};
    if (is_first) processor.answers.emplace(start_time + processor.latency, acceptance);
  }
  processor.answers.emplace(
      start_time + processor.latency,
      WorkResult{work.lease, work.position, is_first ? unit_flags::keyframe : work.unit.flags});
}

template <class Message>
void ScriptedChannel::handle_message(Processor& processor, const Message& message) {
  const LeaseKey& lease = message.lease;
  const std::string subject =
      fmt::format("{} on node {}", format_epoch(lease.epoch), to_integer(processor.view->entry.id));
  if constexpr (std::is_same_v<Message, OfferLease>) {
    const uint32_t version = stages_[lease.epoch].parameters_version = message.track.stage.parameters_version;
    add_line(fmt::format("offer {} as {}{}", subject, get_reservation_name(message.reservation),
                         version == 0 ? "" : fmt::format(" with parameters {}", version)));
    processor.last_lease = lease;
    if (processor.has_broken_stage) {
      processor.answers.emplace(now_ + tick_interval, LeaseRefused{lease, true, "the server has exited"});
      return;
    }
    Stage& stage = stages_[lease.epoch];
    stage.is_program = load_times_.contains(lease.track);
    const Duration startup_time = stage.is_program ? load_times_[lease.track] : startup_time_;
    stage.ready_time = now_ + startup_time;
    processor.answers.emplace(now_, LeaseAccepted{lease, false, startup_time, version});
    if (version == rejected_version_) {
      processor.answers.emplace(stage.ready_time, LeaseRefused{lease, true, "rejected"});
    } else if (!stage.is_program) {
      processor.answers.emplace(stage.ready_time, LeaseAccepted{lease, true, startup_time, version});
    }
  } else if constexpr (std::is_same_v<Message, ResumeLease>) {
    add_line(fmt::format("resume {} in term {} at", subject, message.term), message.watermark);
    processor.answers.emplace(
        now_, LeaseAccepted{lease, true, startup_time_, stages_.at(lease.epoch).parameters_version});
  } else if constexpr (std::is_same_v<Message, ReserveLease>) {
    add_line(fmt::format("reserve {} as {}", subject,
                         message.is_leaving ? "leaving" : get_reservation_name(message.reservation)));
  } else if constexpr (std::is_same_v<Message, ProbeLease>) {
    const Stage& stage = stages_.at(lease.epoch);
    processor.answers.emplace(std::max(now_ + tick_interval, stage.is_program ? now_ : stage.ready_time),
                              LeaseWarm{lease});
  } else if constexpr (!std::is_same_v<Message, FlushLease> && !std::is_same_v<Message, PauseLease>) {
    add_line((std::is_same_v<Message, DetachLease> ? "detach " : "release ") + subject);
  }
}

void ScriptedChannel::add_line(std::string text, std::optional<Position> position) {
  for (Line& line : lines_) {
    if (line.text != text || position != line.last_position + 1) continue;
    line.last_position = *position;
    line.last_time = now_;
    return;
  }
  lines_.push_back({std::move(text), now_, now_, position, position.value_or(Position{})});
}

}  // namespace tracksplit
