#include "app/admin/admin_text.h"
#include "app/cli/admin_operation.h"
#include "app/cli/commands.h"
#include "app/config/pipeline_config.h"

namespace tracksplit {
namespace {

Operation make_pipeline_operation(ResourceMethod method) {
  return [method](ClusterClient& client, const std::string& name, const auto& on_result) {
    client.access_resource({ResourceKind::pipeline, method, name}, on_result);
  };
}

void put_pipeline(ClusterClient& client, const std::string& path, const ClusterClient::Handler& on_result) {
  const std::string text = read_config_file(path);
  client.access_resource({ResourceKind::pipeline, ResourceMethod::put, parse_pipeline(text, path).name, text},
                         on_result);
}

}  // namespace

void add_pipeline_command(CLI::App& app) {
  CLI::App& pipeline =
      *app.add_subcommand("pipeline", "Add and change pipelines without a restart")->require_subcommand(1);
  add_operation(pipeline, "put", "Check a pipeline on the processors, and store it for later broadcasts",
                "A TOML file with one [[pipelines]] table", put_pipeline, format_pipeline_detail);
  add_operation(pipeline, "get", "Print the stages of a pipeline", "Pipeline name",
                make_pipeline_operation(ResourceMethod::get), format_pipeline_detail);
  add_operation(pipeline, "list", "List the pipelines", nullptr,
                make_pipeline_operation(ResourceMethod::list), format_pipelines);
  add_operation(pipeline, "delete", "Delete a stored pipeline; running broadcasts continue", "Pipeline name",
                make_pipeline_operation(ResourceMethod::remove), format_message);
}

}  // namespace tracksplit
