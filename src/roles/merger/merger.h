#pragma once

#include "adapters/directory/directory.h"
#include "adapters/directory/service.h"
#include "adapters/links/link_pool.h"
#include "channel/lease/duplicate_selection.h"
#include "channel/replication/log_store.h"

namespace tracksplit {

struct StoreMetrics {
  std::map<std::string, uint64_t> counters;
  std::map<std::string, uint64_t> gauges;
};

struct MergerOptions {
  NodeOptions node;
  /// Limits for admission; zero is unlimited.
  uint32_t max_replica_count = 0;
  uint64_t max_kbps = 0;
  uint64_t max_disk_bytes = 0;
  /// NodeEntry::machine.
  std::string machine;
  LinkOptions links;
  DuplicateOptions duplicates;
  /// Optional; its figures are added to the status.
  std::function<StoreMetrics()> get_store_metrics;
};

/// Holds replicas of channel logs, and for the channels that it leads, leases the tracks and merges the
/// outputs.
class Merger : public Service {
 public:
  Merger(Runtime& runtime, Directory& directory, LogStore& store, const MergerOptions& options);
  ~Merger() override;

  void start_drain(std::function<void()> on_drained) override;
  StatusDocument get_status() const override;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
