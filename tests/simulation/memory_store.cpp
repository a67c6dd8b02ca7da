#include "simulation/memory_store.h"

namespace tracksplit {

MemoryStore::MemoryStore(Runtime& runtime, MemoryStoreState& state, Duration latency)
    : runtime_(runtime),
      state_(state),
      latency_(latency),
      timer_(runtime.create_timer([this] { run_next_step(); })) {}

template <class Result, class Operation>
void MemoryStore::submit(Operation operation, std::function<void(std::optional<Result>)> on_done,
                         Duration reply_delay) {
  schedule_step(latency_,
                [this, operation = std::move(operation), on_done = std::move(on_done), reply_delay] {
                  std::optional<Result> result;
                  if (is_reachable_ && state_.is_available) result = operation();
                  schedule_step(latency_ + reply_delay, [this, result = std::move(result), on_done] {
                    on_done(is_reachable_ ? result : std::nullopt);
                  });
                });
}

void MemoryStore::read_leader(LeaderHandler on_done) {
  submit([this] { return state_.leader; }, std::move(on_done));
}

void MemoryStore::read_contents(ContentsHandler on_done) {
  submit(
      [this] {
        StoreContents contents{.leader = state_.leader};
        for (const auto& [key, value] : state_.entries) contents.entries.push_back({key, value});
        return contents;
      },
      std::move(on_done), state_.load_time);
}

void MemoryStore::commit(StoreTransaction transaction, LeaderHandler on_done) {
  submit(
      [this, transaction = std::move(transaction)]() -> std::optional<LeaderRecord> {
        size_t size = 0;
        for (const StoreWrite& write : transaction.writes) size += write.value.size();
        if (size > state_.max_transaction_size) return std::nullopt;
        const bool is_renewed =
            !transaction.expected_value.empty() && transaction.expected_value == state_.leader.value;
        if (state_.leader.revision != transaction.expected_revision && !is_renewed) return state_.leader;
        for (const StoreWrite& write : transaction.writes) {
          if (write.value.empty()) {
            state_.entries.erase(write.key);
          } else {
            state_.entries[write.key] = write.value;
          }
        }
        state_.leader = {state_.leader.revision + 1, transaction.leader_value};
        return state_.leader;
      },
      std::move(on_done));
}

void MemoryStore::schedule_step(Duration delay, std::function<void()> step) {
  steps_.emplace(runtime_.now() + delay, std::move(step));
  timer_->start_at(steps_.begin()->first);
}

void MemoryStore::run_next_step() {
  const auto step = steps_.extract(steps_.begin());
  if (!steps_.empty()) timer_->start_at(steps_.begin()->first);
  step.mapped()();
}

}  // namespace tracksplit
