#pragma once

#include <map>

#include "adapters/etcd/metadata_store.h"
#include "base/net/runtime.h"

namespace tracksplit {

/// The replicated state that the MemoryStore instances of one simulated cluster share.
struct MemoryStoreState {
  LeaderRecord leader;
  std::map<std::string, std::string> entries;
  /// While false, every request fails without effect.
  bool is_available = true;
  /// Added to the latency of read_contents.
  Duration load_time{};
  /// Like etcd, the store refuses a transaction whose values take more bytes.
  size_t max_transaction_size = size_t{3} << 19;
};

/// One coordinator's access to `state`, for tests and the simulator. A request takes effect after `latency`,
/// and its handler runs after another `latency`.
class MemoryStore final : public MetadataStore {
 public:
  MemoryStore(Runtime& runtime, MemoryStoreState& state, Duration latency = 1ms);

  /// While false, this instance's requests fail without effect, and replies in flight are lost.
  void set_reachable(bool is_reachable) { is_reachable_ = is_reachable; }

  void read_leader(LeaderHandler on_done) override;
  void read_contents(ContentsHandler on_done) override;
  void commit(StoreTransaction transaction, LeaderHandler on_done) override;

 private:
  template <class Result, class Operation>
  void submit(Operation operation, std::function<void(std::optional<Result>)> on_done,
              Duration reply_delay = {});
  void schedule_step(Duration delay, std::function<void()> step);
  void run_next_step();

  Runtime& runtime_;
  MemoryStoreState& state_;
  Duration latency_;
  bool is_reachable_ = true;
  std::multimap<Instant, std::function<void()>> steps_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tracksplit
