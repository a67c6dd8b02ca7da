#include "adapters/stage/synthetic_stage.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "adapters/stage/synthetic_cpu.h"
#include "adapters/stage/synthetic_payload.h"
#include "adapters/stage/synthetic_renditions.h"
#include "adapters/stage/synthetic_work.h"
#include "base/core/checksum.h"

namespace tracksplit {
namespace {

/// Live units that arrive up to this much later than a replay task still start before it.
constexpr Duration replay_rank_offset = 5ms;
/// Shorter replays compete as if they were this long, so that concurrent ones end together. Equal shares
/// would delay the longest, which sets the gap.
constexpr Duration min_replay_duration = 2s;
/// A backlog competes with other tracks at this multiple of the track's reserved rate.
constexpr int catch_up_rate = 2;
/// A renderer's frames have already queued in their lanes, so they go before the work of any lane.
constexpr Duration renderer_rank_lead = 10s;
/// The cost of reading and writing a payload.
constexpr size_t bytes_per_microsecond = 10'000;

class SyntheticStage;

/// The part of a stage that its tasks use, also after the stage is gone.
struct StageHandle {
  SyntheticStage* stage = nullptr;
  std::shared_ptr<StageCounters> counters;
  /// Work threads read it; its own cache line keeps the reference count from invalidating their copies.
  alignas(64) std::atomic<bool> is_cancelled = false;
};

/// Computation that a task of an earlier rank can interrupt.
struct SlicedTask : Task {
  bool is_finished() const override { return cpu == 0us; }
  /// Returns true after the last slice, unless the stage is gone.
  bool spend_slice();

  std::shared_ptr<StageHandle> handle;
  /// What remains to be spent.
  Duration cpu{};
  bool is_simulated = false;
  std::chrono::nanoseconds spent_cpu{};
  bool is_input_valid = false;
};

/// Processes one live unit.
struct UnitTask final : SlicedTask {
  void run() override;
  void complete() override;

  Unit input;
  /// Empty if `result` already has its payload.
  std::optional<uint64_t> result_key;
  StageResult result;
};

/// Consumes consecutive decode-only units.
struct ReplayTask final : SlicedTask {
  void run() override;
  void complete() override;

  std::vector<Unit> inputs;
  /// Added to the rank after each slice.
  Duration rank_step{};
};

bool has_valid_checksum(const Unit& unit) { return compute_checksum(unit.payload) == unit.checksum; }

Duration estimate_cost(Duration cpu, const Unit& unit) {
  return cpu + Duration(1 + unit.payload.size() / bytes_per_microsecond);
}

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

class SyntheticStage final : public Stage {
 public:
  SyntheticStage(const StageEnvironment& environment, const OfferLease& offer, Listener& listener)
      : environment_(environment),
        listener_(listener),
        work_(parse_synthetic_work(offer.track.stage.parameters)),
        track_key_(derive_track_key(work_.seed, offer.channel_name, offer.track.get_name_without_lane())),
        epoch_(offer.lease.epoch),
        is_video_(offer.track.source == Source::video),
        is_analyser_(offer.track.lane),
        has_annotations_(offer.track.analyser),
        lane_(offer.track.get_lane()),
        rank_per_cost_(1e6 / catch_up_rate / std::max<double>(offer.track.cost_microcores, 1)) {
    // Reports an unusable slowdown file now, as a refusal of the offer.
    get_slowdown_factor();
    handle_->stage = this;
    handle_->counters = environment.counters;
    if (work_.startup == 0us) return;
    is_ready_ = false;
    is_blocked_ = true;
    startup_timer_ = environment.runtime.create_timer([this] {
      is_ready_ = true;
      start_blocked_work();
    });
    startup_timer_->start_at(environment.runtime.now() + work_.startup);
  }
  ~SyntheticStage() override {
    handle_->stage = nullptr;
    handle_->is_cancelled.store(true, std::memory_order_relaxed);
  }

  void submit_annotated(Position position, Unit unit, const Bytes& annotation) override {
    // The state uses declared checksums, so frames need not wait for each other; each task verifies its own.
    digest_ = is_video_ ? advance_decoder_state(digest_, unit.has_flag(unit_flags::keyframe), unit.checksum)
                        : unit.checksum;
    if (unit.has_flag(unit_flags::decode_only)) {
      replay_inputs_.push_back(std::move(unit));
      if (!is_blocked_) start_replay_task();
    } else if (!lane_.contains(position)) {
      deferred_decode_cpu_ += work_.decode_cpu;
    } else if (is_blocked_) {
      blocked_tasks_.push_back(create_unit_task(position, std::move(unit), annotation));
    } else {
      start_unit_task(create_unit_task(position, std::move(unit), annotation));
    }
  }

  void flush() override {}
  bool is_ready() const override { return is_ready_; }

  void finish_unit_task(UnitTask& task) {
    if (task.is_input_valid) return listener_.handle_result(std::move(task.result));
    listener_.handle_failure(
        fmt::format("checksum mismatch in the unit at position={}", task.result.position));
  }

  void finish_replay_task(const ReplayTask& task) {
    if (!task.is_input_valid) return listener_.handle_failure("checksum mismatch in a decode-only unit");
    // The first frame has waited for the replay, so it must not queue again.
    if (replay_inputs_.empty() && !blocked_tasks_.empty())
      first_rank_ = std::min(task.rank, environment_.runtime.now());
    start_blocked_work();
    listener_.handle_decoded(task.inputs.size());
  }

 private:
  void start_blocked_work() {
    is_blocked_ = false;
    if (!replay_inputs_.empty()) {
      start_replay_task();
    } else {
      for (auto& blocked : std::exchange(blocked_tasks_, {})) start_unit_task(std::move(blocked));
    }
  }

  std::unique_ptr<UnitTask> create_unit_task(Position position, Unit unit, const Bytes& annotation) {
    const double slowdown = get_slowdown_factor();
    auto task = std::make_unique<UnitTask>();
    task->handle = handle_;
    task->cpu = scale_duration(work_.cpu + std::exchange(deferred_decode_cpu_, 0us), slowdown);
    task->cost = estimate_cost(task->cpu, unit);
    task->delay = scale_duration(compute_synthetic_delay(work_, track_key_, unit.timestamp), slowdown);
    task->is_simulated = environment_.executor.is_simulated();
    task->result.position = position;
    task->input = std::move(unit);
    uint64_t digest = has_annotations_ ? missing_analysis_digest : digest_;
    if (annotation.size() == sizeof digest) std::memcpy(&digest, annotation.data(), sizeof digest);
    if (is_analyser_) {
      task->result.payload = encode_to_bytes(digest);
      return task;
    }
    task->result_key = derive_result_key(track_key_, epoch_, digest);
    task->result.flags = task->input.flags & unit_flags::keyframe;
    if (task->input.has_flag(unit_flags::withheld)) task->result.flags |= unit_flags::repeated;
    if (is_video_ && !std::exchange(has_started_output_, true)) task->result.flags |= unit_flags::keyframe;
    if (work_.has_sentences()) mark_sentence(*task, slowdown);
    const bool is_keyframe = (task->result.flags & unit_flags::keyframe) != 0;
    // Allocated on the thread that frees it, which keeps the allocator's fast path.
    task->result.payload = work_.has_lower_renditions
                               ? rendition_encoder_.encode_frame(task->input, *task->result_key, is_keyframe)
                               : Bytes::allocate(task->input.payload.size());
    return task;
  }

  void mark_sentence(UnitTask& task, double slowdown) const {
    const Duration offset = get_sentence_offset(work_, task.input.timestamp);
    if (offset + task.input.get_duration() < work_.sentence_duration) {
      task.result.flags |= unit_flags::continued;
    } else if (offset < work_.sentence_duration) {
      task.delay += scale_duration(work_.sentence_latency, slowdown);
    } else {
      // A successor gets the pause before its sentence again, as a recognizer would for the noise level.
      const int64_t count = (offset - work_.sentence_duration) / std::max(task.input.get_duration(), 1us) + 1;
      task.result.replay_count = std::min<int64_t>(count, max_replay_unit_count);
    }
  }

  void start_unit_task(std::unique_ptr<UnitTask> task) {
    task->rank = advance_rank(task->cost, task->input.get_duration() * lane_.count);
    environment_.executor.submit(std::move(task));
  }

  void start_replay_task() {
    const Duration cpu_per_unit = is_video_ ? scale_duration(work_.decode_cpu, get_slowdown_factor()) : 0us;
    auto task = std::make_unique<ReplayTask>();
    task->handle = handle_;
    task->is_simulated = environment_.executor.is_simulated();
    task->inputs = std::exchange(replay_inputs_, {});
    Duration media_duration{};
    for (const Unit& unit : task->inputs) {
      task->cpu += cpu_per_unit;
      task->cost += estimate_cost(cpu_per_unit, unit);
      media_duration += unit.get_duration();
    }
    const Duration rank_span = compute_rank_span(task->cost, std::max(media_duration, min_replay_duration));
    task->rank_step = rank_span * Task::slice_cost.count() / task->cost.count();
    task->rank = apply_priority(environment_.runtime.now()) + replay_rank_offset;
    if (task->cpu > Task::slice_cost) task->rank += task->rank_step;
    is_blocked_ = true;
    environment_.executor.submit(std::move(task));
  }

  /// Virtual-clock fair queueing: work beyond the track's share gets later ranks, so it runs at once on idle
  /// cores but never makes other tracks wait for its whole backlog.
  Instant advance_rank(Duration cost, Duration media_duration) {
    const Instant rank =
        std::exchange(first_rank_, std::nullopt).value_or(std::max(next_rank_, environment_.runtime.now()));
    next_rank_ = rank + compute_rank_span(cost, media_duration);
    return apply_priority(rank);
  }

  Duration compute_rank_span(Duration cost, Duration media_duration) const {
    return Duration(static_cast<int64_t>(
        std::min<double>(cost.count() * rank_per_cost_, (media_duration / catch_up_rate).count())));
  }

  Instant apply_priority(Instant rank) const {
    return has_annotations_ && !is_analyser_ ? rank - renderer_rank_lead : rank;
  }

  const StageEnvironment& environment_;
  Listener& listener_;
  const SyntheticWork work_;
  const uint64_t track_key_;
  const Epoch epoch_;
  const bool is_video_;
  const bool is_analyser_;
  const bool has_annotations_;
  const Lane lane_;
  const double rank_per_cost_;
  const std::shared_ptr<StageHandle> handle_ = std::make_shared<StageHandle>();
  uint64_t digest_ = 0;
  SyntheticRenditionEncoder rendition_encoder_;
  /// The frames of other lanes are decoded in the task of the next own frame.
  Duration deferred_decode_cpu_{};
  Instant next_rank_;
  std::optional<Instant> first_rank_;
  bool has_started_output_ = false;
  bool is_ready_ = true;
  /// The start-up or a replay task is in progress.
  bool is_blocked_ = false;
  std::unique_ptr<Timer> startup_timer_;
  std::vector<Unit> replay_inputs_;
  std::vector<std::unique_ptr<UnitTask>> blocked_tasks_;
};

bool SlicedTask::spend_slice() {
  if (handle->is_cancelled.load(std::memory_order_relaxed)) {
    cpu = delay = cost = 0us;
    return false;
  }
  const Duration slice = std::min(cpu, slice_cost);
  spent_cpu += is_simulated ? slice : spend_cpu(slice, handle->is_cancelled);
  cpu -= slice;
  return is_finished();
}

void UnitTask::run() {
  if (!spend_slice()) return;
  // The input shares a receive buffer, which must not stay allocated during the delay.
  const Unit unit = std::move(input);
  is_input_valid = has_valid_checksum(unit);
  if (result_key) fill_keystream(*result_key, {result.payload.get_writable_data(), unit.payload.size()});
  result.checksum = compute_checksum(result.payload);
}

void UnitTask::complete() {
  handle->counters->cpu_time += spent_cpu;
  if (handle->stage != nullptr) handle->stage->finish_unit_task(*this);
}

void ReplayTask::run() {
  if (spend_slice()) is_input_valid = std::ranges::all_of(inputs, has_valid_checksum);
  if (!is_finished()) rank += rank_step;
}

void ReplayTask::complete() {
  handle->counters->decode_cpu_time += spent_cpu;
  if (handle->stage != nullptr) handle->stage->finish_replay_task(*this);
}

}  // namespace

std::unique_ptr<Stage> create_synthetic_stage(const StageEnvironment& environment, const OfferLease& offer,
                                              Stage::Listener& listener) {
  return std::make_unique<SyntheticStage>(environment, offer, listener);
}

}  // namespace tracksplit
