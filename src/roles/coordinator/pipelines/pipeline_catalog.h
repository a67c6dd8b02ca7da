#pragma once

#include <nlohmann/json_fwd.hpp>

#include "roles/coordinator/pipelines/stage_trials.h"

namespace tracksplit {

inline constexpr std::string_view pipeline_key_prefix = "pipeline/";

/// Keeps the pipelines of the state's policy equal to the configured ones together with the stored ones. A
/// stored pipeline replaces a configured one of its name, or follows them all, so it never changes which name
/// is the default.
class PipelineCatalog {
 public:
  using ReplyHandler = StageTrials::ResultHandler;

  PipelineCatalog(ClusterState& state, StageTrials& trials, std::function<Duration()> get_unix_time);

  /// Stores the TOML `text` once processors have accepted its stages. The reply has no message if it is ok.
  /// Throws std::invalid_argument.
  void put_pipeline(const std::string& name, const std::string& text, const ReplyHandler& on_reply);
  /// Throws std::invalid_argument.
  AdminReply remove_pipeline(const std::string& name);
  /// Returns the object Pipeline of openapi.json.
  nlohmann::json describe_pipeline(const PipelineConfig& pipeline) const;
  /// Call it after the state has adopted the record of a pipeline.
  void load_pipelines();

 private:
  /// Throws std::invalid_argument if `replacement`, which is null for none, would break a default or a show.
  void check_replacement(const std::string& name, const PipelineConfig* replacement) const;
  AdminReply store_pipeline(const PipelineConfig& pipeline, const std::string& text);

  ClusterState& state_;
  StageTrials& trials_;
  std::function<Duration()> get_unix_time_;
  std::vector<PipelineConfig> configured_pipelines_ = state_.get_policy().pipelines;
};

}  // namespace tracksplit
