#pragma once

// How a show decides the configuration of its broadcasts.

#include "protocol/peer/stage_check_messages.h"

namespace tracksplit {

class ClusterState;
struct PipelineConfig;
struct Show;

/// Returns `request` with the settings of the show of its name, if there is one. A running broadcast keeps
/// those that it has started with.
ChannelRequest apply_show_settings(const ClusterState& state, ChannelRequest request);
/// Gives a newly expanded `config` the stage parameters and the version of its show. Throws
/// std::invalid_argument.
void apply_show_parameters(const ClusterState& state, ChannelConfig& config);
/// Returns 0 for a name without a show.
int16_t get_show_priority(const ClusterState& state, const std::string& name);

/// Sets an omitted pipeline, so that no token can choose one. Throws std::invalid_argument if no broadcast
/// could start with `show`.
void complete_show(const ClusterState& state, const std::string& name, Show& show);
/// Throws std::invalid_argument for a parameter that would have no effect, because the operator may rely on
/// it.
void check_parameters_apply(const Show& show, const PipelineConfig& pipeline);
/// Returns a check for each stage whose parameters the complete `show` changes. `stored` may be null.
std::vector<CheckStage> list_stage_checks(const ClusterState& state, const Show& show, const Show* stored);

struct StageChange {
  std::string stage;
  std::string parameters;
};

/// Returns the stages of `config` whose parameters differ from those of `show`, the video stages first.
std::vector<StageChange> list_stage_changes(const ClusterState& state, const Show& show,
                                            const ChannelConfig& config);
/// Returns the field of a show that sets a parameter of the same name for stages of `kind`, or null.
const char* find_parameter_field(std::string_view kind);

}  // namespace tracksplit
