#pragma once

#include "adapters/stage/synthetic_work.h"
#include "app/config/config_table.h"
#include "roles/coordinator/pipelines/pipeline.h"

namespace tracksplit {

/// Overrides the fields of `work` whose keys are in `table`, a [work.<stage>] table.
void read_synthetic_work(const ConfigTable& table, Source source, SyntheticWork& work);

/// Returns the [[pipelines]] of `root`, followed by the built-in pipelines that they do not replace.
std::vector<PipelineConfig> read_pipelines(const ConfigTable& root);
/// `text` is TOML with one [[pipelines]] table. Throws std::invalid_argument.
PipelineConfig parse_pipeline(const std::string& text, const std::string& source_name);

}  // namespace tracksplit
