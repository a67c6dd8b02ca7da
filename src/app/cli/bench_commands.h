#pragma once

// The commands that the separate program tracksplit-bench (tools/bench) implements.

#include <CLI/CLI.hpp>

namespace tracksplit {

struct CommandSummary {
  const char* name;
  const char* description;
};

inline constexpr CommandSummary bench_command{
    "bench", "Run a scenario on a new local cluster and check every promise"};
inline constexpr CommandSummary bench_config_command{"bench-config",
                                                     "Print the node configuration that a scenario needs"};
inline constexpr CommandSummary bench_shard_command{"bench-shard",
                                                    "Run a part of a scenario's load on a running cluster"};
inline constexpr CommandSummary bench_merge_command{"bench-merge",
                                                    "Merge the records of all shards into a report"};
inline constexpr CommandSummary bench_status_command{"bench-status",
                                                     "Print nodes' statuses with their sampled frame times"};
inline constexpr CommandSummary bench_trace_command{"bench-trace",
                                                    "Record what one merger syncs, for bench-audit"};
inline constexpr CommandSummary bench_audit_command{
    "bench-audit", "Check in traces that acknowledged units were on two disks"};

/// Lists the commands in the help text. If `arguments`, the argv of main(), select one of them, replaces this
/// process with tracksplit-bench, which parses them, or throws std::system_error.
void add_bench_commands(CLI::App& app, char** arguments);

}  // namespace tracksplit
