#pragma once

#include <CLI/CLI.hpp>

namespace tracksplit {

// Each function adds one command, or one group of commands, with its callback. A callback sets the exit
// status by throwing CLI::RuntimeError; any other exception is printed and gives status 1.

void add_local_command(CLI::App& app);
void add_publish_command(CLI::App& app);
void add_watch_command(CLI::App& app);

void add_admin_commands(CLI::App& app);
void add_show_command(CLI::App& app);
void add_recording_command(CLI::App& app);
void add_pipeline_command(CLI::App& app);
void add_configure_command(CLI::App& app);
void add_credentials_command(CLI::App& app);
void add_token_command(CLI::App& app);
/// Adds "revoke" and "allow" to the command "token".
void add_revocation_commands(CLI::App& token_command);

void add_coordinator_command(CLI::App& app);
void add_ingest_command(CLI::App& app);
void add_merger_command(CLI::App& app);
void add_processor_command(CLI::App& app);
void add_edge_command(CLI::App& app);

}  // namespace tracksplit
