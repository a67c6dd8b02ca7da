#pragma once

#include <CLI/CLI.hpp>

#include "bench/audit_trace.h"

namespace tracksplit {

/// Adds the commands that tools/fleet runs beside the nodes. They need no scenario.
void add_fleet_commands(CLI::App& app);

/// Returns the option that sets `options.directory`.
CLI::Option* add_trace_options(CLI::App& command, bench::TraceOptions& options);

}  // namespace tracksplit
