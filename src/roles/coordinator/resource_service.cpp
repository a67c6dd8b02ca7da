#include "roles/coordinator/resource_service.h"

#include "roles/coordinator/channels/stage_parameters.h"
#include "roles/coordinator/monitoring/channel_summary.h"
#include "roles/coordinator/monitoring/node_summary.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "roles/coordinator/shows/show_config.h"
#include "roles/coordinator/shows/show_description.h"
#include "roles/coordinator/shows/show_updater.h"

namespace tracksplit {
namespace {

using nlohmann::json;

AdminReply make_document_reply(const json& document) {
  return {AdminOutcome::ok, document.dump(-1, ' ', false, json::error_handler_t::replace)};
}

Show patch_show(const Show& show, const json& patch) {
  json document = format_show(show);
  document.merge_patch(patch);
  return parse_show(document);
}

/// Returns the patch of a show that has the effect of `channel set`.
json make_parameters_patch(const ClusterState& state, const Show& show, const AdminRequest& request) {
  validate_name("stage name", request.stage, max_identifier_size, "-_");
  json parameters = parse_json_object("the parameters", request.parameters);
  json patch;
  const PipelineConfig* pipeline = find_pipeline(state.get_policy().pipelines, show.settings.pipeline);
  const PipelineStage* stage = pipeline != nullptr ? find_stage(*pipeline, request.stage) : nullptr;
  const char* field = stage != nullptr ? find_parameter_field(stage->config.kind) : nullptr;
  if (field != nullptr && parameters.contains(field)) {
    patch[field] = parameters[field];
    parameters.erase(field);
  }
  patch["parameters"][request.stage] = std::move(parameters);
  return patch;
}

}  // namespace

ResourceService::ResourceService(ClusterState& state, const ClusterMonitor& monitor,
                                 ParameterChanges& parameter_changes, StageTrials::Sender send_check,
                                 ExportLeases::Sender send_exports)
    : state_(state),
      monitor_(monitor),
      parameter_changes_(parameter_changes),
      trials_(state, std::move(send_check), monitor.get_unix_time() / 1us),
      pipelines_(state, trials_, std::bind_front(&ClusterMonitor::get_unix_time, &monitor)),
      exports_(state, std::move(send_exports), std::bind_front(&ClusterMonitor::get_unix_time, &monitor)),
      shows_(std::make_unique<ShowUpdater>(state, parameter_changes, trials_,
                                           std::bind_front(&ClusterMonitor::get_unix_time, &monitor))) {}

ResourceService::~ResourceService() = default;

void ResourceService::handle_request(const ResourceRequest& request, const ReplyHandler& on_reply) {
  try {
    require_condition(request.query.max_count >= 1 && request.query.max_count <= max_list_page_size,
                      "limit={} is not within 1 to {}", request.query.max_count, max_list_page_size);
    if (request.kind == ResourceKind::show) return handle_show_request(request, on_reply);
    if (request.kind == ResourceKind::pipeline) return handle_pipeline_request(request, on_reply);
    if (request.kind == ResourceKind::recording) return on_reply(exports_.handle_request(request));
    if (request.kind == ResourceKind::node && request.method == ResourceMethod::list)
      return on_reply(make_document_reply(list_nodes(state_, request.query)));
    require_condition(request.kind == ResourceKind::channel && request.method == ResourceMethod::list,
                      "unknown kind={} or method={}", to_integer(request.kind), to_integer(request.method));
    on_reply(make_document_reply(list_channels(state_, monitor_.get_channels(), request.query)));
  } catch (const std::invalid_argument& error) {
    on_reply({AdminOutcome::invalid_request, error.what()});
  }
}

void ResourceService::handle_show_request(const ResourceRequest& request, const ReplyHandler& on_reply) {
  const std::string& name = request.name;
  if (request.method == ResourceMethod::list)
    return on_reply(make_document_reply(list_shows(state_, request.query)));
  validate_channel_name(name);
  if (request.method == ResourceMethod::get) return on_reply(get_show(name));
  if (request.method == ResourceMethod::remove) {
    return shows_->edit_show(
        name, true, [](const Show*) { return std::nullopt; },
        [this, name, on_reply](const AdminReply& reply) {
          exports_.update_exports(state_.get_view().find_channel_by_name(name));
          on_reply(reply.outcome == AdminOutcome::ok
                       ? make_document_reply({{"message", fmt::format("show {:?} is deleted", name)}})
                       : reply);
        });
  }
  const bool is_patch = request.method == ResourceMethod::patch;
  require_condition(is_patch || request.method == ResourceMethod::put, "unknown method={}",
                    to_integer(request.method));
  json body = parse_json_object("the body", request.body.empty() ? "{}" : request.body);
  require_condition(body.value("name", json(name)) == name, R"("name": differs from the name in the path)");
  shows_->edit_show(
      name, is_patch,
      [is_patch, body = std::move(body)](const Show* show) {
        Show edited = is_patch ? patch_show(*show, body) : parse_show(body);
        if (show != nullptr) restore_stream_keys(edited.exports, show->exports);
        return edited;
      },
      [this, name, on_reply](const AdminReply& reply) {
        exports_.update_exports(state_.get_view().find_channel_by_name(name));
        on_reply(reply.outcome == AdminOutcome::ok ? get_show(name) : reply);
      });
}

AdminReply ResourceService::get_show(const std::string& name) const {
  const std::optional<Show> show = find_show(state_.get_intents(), name);
  if (!show) return {AdminOutcome::not_found, fmt::format("no show is named {:?}", name)};
  json document = describe_show(state_, name, *show);
  document["exports"] = exports_.describe_exports(name);
  return make_document_reply(document);
}

void ResourceService::handle_pipeline_request(const ResourceRequest& request, const ReplyHandler& on_reply) {
  if (request.method == ResourceMethod::list) {
    json pipelines = json::array();
    for (const PipelineConfig& pipeline : state_.get_policy().pipelines) {
      json& summary = pipelines.emplace_back(pipelines_.describe_pipeline(pipeline));
      summary.erase("toml");
      summary.erase("stages");
    }
    return on_reply(make_document_reply({{"pipelines", std::move(pipelines)}}));
  }
  validate_name("pipeline name", request.name, max_identifier_size, "-_");
  if (request.method == ResourceMethod::get) return on_reply(get_pipeline(request.name));
  if (request.method == ResourceMethod::remove) {
    const AdminReply reply = pipelines_.remove_pipeline(request.name);
    return on_reply(reply.outcome == AdminOutcome::ok ? make_document_reply({{"message", reply.message}})
                                                      : reply);
  }
  require_condition(request.method == ResourceMethod::put, "unknown method={}", to_integer(request.method));
  pipelines_.put_pipeline(request.name, request.body,
                          [this, name = request.name, on_reply](const AdminReply& reply) {
                            on_reply(reply.outcome == AdminOutcome::ok ? get_pipeline(name) : reply);
                          });
}

AdminReply ResourceService::get_pipeline(const std::string& name) const {
  const PipelineConfig* pipeline = find_pipeline(state_.get_policy().pipelines, name);
  if (pipeline == nullptr) return {AdminOutcome::not_found, fmt::format("no pipeline is named {:?}", name)};
  return make_document_reply(pipelines_.describe_pipeline(*pipeline));
}

bool ResourceService::handle_channel_command(const AdminRequest& request, const ReplyHandler& on_reply) {
  const bool is_edit =
      request.action == AdminAction::set_parameters || request.action == AdminAction::set_priority;
  if ((!is_edit && request.action != AdminAction::create_channel) ||
      state_.get_intents().find_value(make_show_key(request.name)) == nullptr)
    return false;
  if (!is_edit) {
    on_reply({AdminOutcome::conflict,
              fmt::format("{:?} is a show, which starts when its publisher connects", request.name)});
    return true;
  }
  AdminRequest command = request;
  std::optional<SourceTime> change_time;
  try {
    if (request.action == AdminAction::set_parameters)
      change_time = parameter_changes_.take_change_time(command);
  } catch (const std::invalid_argument& error) {
    on_reply({AdminOutcome::invalid_request, error.what()});
    return true;
  }
  shows_->edit_show(
      request.name, true,
      [this, request = std::move(command)](const Show* show) {
        return patch_show(*show, request.action == AdminAction::set_priority
                                     ? json{{"priority", request.priority}}
                                     : make_parameters_patch(state_, *show, request));
      },
      [name = request.name, on_reply](AdminReply reply) {
        if (reply.outcome == AdminOutcome::ok) reply.message = fmt::format("show {:?} is changed", name);
        on_reply(std::move(reply));
      },
      change_time);
  return true;
}

void ResourceService::handle_report(const ChannelReport& report) {
  shows_->handle_report(report);
  exports_.update_exports(state_.get_view().find_channel(report.channel));
}

void ResourceService::handle_adopted_records(const std::vector<IntentRecord>& records) {
  const auto is_pipeline = [](const IntentRecord& record) {
    return record.key.starts_with(pipeline_key_prefix);
  };
  if (std::ranges::any_of(records, is_pipeline)) pipelines_.load_pipelines();
}

void ResourceService::check_timeouts() {
  trials_.check_timeouts();
  shows_->check_timeouts();
  exports_.check_exports();
}

}  // namespace tracksplit
