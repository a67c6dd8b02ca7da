#include <fstream>

#include "adapters/storage/write_ahead_log.h"
#include "app/cli/commands.h"
#include "app/cli/node_group.h"
#include "base/net/event_loop.h"
#include "roles/merger/merger.h"

namespace tracksplit {
namespace {

struct MergerFlags {
  NodeFlags node;
  /// About what one event loop carries. On a slower machine the measured queueing delay limits admission
  /// first.
  MergerOptions merger{.max_replica_count = 1400, .max_kbps = 2'500'000};
  uint64_t max_disk_mib = 0;
  uint32_t loop_count = 1;
};

StoreMetrics get_store_metrics(const WriteAheadLogStatistics& statistics) {
  return {.counters = {{"log_sync_count", statistics.sync_count},
                       {"log_synced_bytes", statistics.synced_size},
                       {"log_commit_time_us", statistics.commit_time.count()},
                       {"log_relocated_bytes", statistics.relocated_size},
                       {"log_damaged_range_count", statistics.damaged_range_count}},
          .gauges = {{"log_max_commit_time_us", statistics.max_commit_time.count()},
                     {"log_unsynced_bytes", statistics.unsynced_size},
                     {"log_live_bytes", statistics.live_size},
                     {"log_disk_bytes", statistics.disk_size}}};
}

/// Unlike the host name, it is the same in all containers of a machine.
std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

void run_merger(const MergerFlags& flags, const NodeFlags& node_flags) {
  NodeRunner runner(node_flags, Role::merger);
  WriteAheadLogOptions log_options = runner.get_config().storage;
  log_options.directory = runner.get_data_directory() / "log";
  WriteAheadLog log(runner.get_loop(), log_options);

  MergerOptions options = flags.merger;
  options.node = runner.get_node_options();
  options.duplicates = runner.get_config().duplicates;
  options.links = runner.get_config().links;
  options.max_disk_bytes = (flags.max_disk_mib << 20) / flags.loop_count;
  options.get_store_metrics = [&log] { return get_store_metrics(log.get_statistics()); };
  Merger merger(runner.get_loop(), runner.get_directory(), log, options);
  runner.run(merger);
}

}  // namespace

void add_merger_command(CLI::App& app) {
  const auto flags = std::make_shared<MergerFlags>();
  CLI::App* command =
      app.add_subcommand("merger", "Run a merger node, which holds channel logs and merges outputs");
  add_node_flags(*command, flags->node);
  flags->merger.machine = read_boot_id();
  command->add_option("--machine", flags->merger.machine,
                      "Equal for mergers that share hardware; by default the kernel's boot id");
  command
      ->add_option("--max-replicas", flags->merger.max_replica_count,
                   "Admission limit on channel replicas; 0 is unlimited")
      ->capture_default_str();
  command
      ->add_option("--max-kbps", flags->merger.max_kbps,
                   "Limit on the logged bandwidth, of which new channels get at most 70%; 0 is unlimited")
      ->capture_default_str();
  command
      ->add_option("--max-disk-mib", flags->max_disk_mib,
                   "Admission limit on the log's size, beyond that of the free space; 0 is none")
      ->check(CLI::Range(0, 1 << 30));
  add_loop_count_flag(*command, flags->loop_count);
  command->callback([flags] {
    NodeGroup::run_nodes(flags->node, flags->loop_count,
                         [&flags](const NodeFlags& node_flags, uint32_t) { run_merger(*flags, node_flags); });
  });
}

}  // namespace tracksplit
