#include "roles/coordinator/exports/export_service.h"

#include <fmt/chrono.h>

#include "roles/coordinator/admission/admission.h"
#include "roles/coordinator/pipelines/pipeline_validation.h"
#include "roles/coordinator/shows/show.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr Duration reservation_timeout = 10s;
/// Finds the records that have come from elsewhere, and enforces the catalog's limit.
constexpr Duration scan_interval = 10s;
constexpr Duration failure_announcement_delay = 5s;
constexpr std::array<std::string_view, 5> state_names{"starting", "running", "retrying", "finished",
                                                      "starting"};

ExportSettings find_settings(const ClusterState& state, const std::string& name) {
  std::optional<Show> show = find_show(state.get_intents(), name);
  return show ? std::move(show->exports) : ExportSettings{};
}

ClusterEvent make_recording_event(const char* type, const RecordingRecord& recording,
                                  std::string_view predicate) {
  return {.type = type,
          .channel = recording.channel,
          .incarnation = recording.incarnation,
          .text = fmt::format("recording {:?} {}", recording.get_id(), predicate)};
}

AdminReply make_document_reply(const json& document) {
  return {AdminOutcome::ok, document.dump(-1, ' ', false, json::error_handler_t::replace)};
}

/// After the end, a push continues until its delay has passed.
bool is_push_over(const ExportLeases::Export& item, const ChannelEntry* channel) {
  return channel == nullptr || channel->is_stopped ||
         (channel->state == ChannelState::ended &&
          (item.status.state == ExportState::finished || item.failure_time));
}

}  // namespace

ExportService::ExportService(ClusterState& state, ExportLeases::Sender send,
                             const std::function<Duration()>& get_unix_time)
    : state_(state),
      get_unix_time_(get_unix_time),
      catalog_(state.get_intents(), get_unix_time),
      leases_(state, std::move(send), get_unix_time) {
  // The edges' first reports must find their exports.
  for (const RecordingRecord& recording : catalog_.collect_unfinished()) put_recording_task(recording);
  for (const auto& [id, channel] : state.get_view().get_channels()) update_pushes(channel);
}

std::optional<Error> ExportService::admit_broadcast(const std::string& name) {
  const ChannelEntry* latest = state_.get_view().find_channel_by_name(name);
  if ((latest != nullptr && latest->is_broadcast_running()) || reservations_.contains(name))
    return std::nullopt;
  const auto slot_count = static_cast<int64_t>(find_settings(state_, name).count_exports());
  if (slot_count == 0) return std::nullopt;
  int64_t free_count = leases_.count_free_slots();
  for (const auto& [other, reservation] : reservations_) free_count -= reservation.slot_count;
  if (slot_count <= free_count) {
    reservations_[name] = {slot_count, state_.now() + reservation_timeout};
    return std::nullopt;
  }
  if (state_.is_awaiting_nodes) return make_unavailable_error("the edges have not registered yet");
  return make_capacity_refusal(
      "recordings and pushes",
      fmt::format("the show needs export_count={}, and the edges have free_count={} of "
                  "their max_export_count",
                  slot_count, std::max<int64_t>(free_count, 0)));
}

void ExportService::update_exports(const ChannelEntry* channel) {
  if (channel == nullptr || channel->state == ChannelState::starting || !channel->config) return;
  if (!channel->config->recording_store.empty() && !catalog_.has_had_recording(channel->name, channel->id))
    start_recording(*channel);
  update_pushes(*channel);
  if (channel->is_broadcast_running()) reservations_.erase(channel->name);
}

void ExportService::start_recording(const ChannelEntry& channel) {
  // Another cluster with the same store may use the same incarnation.
  const Duration time = get_unix_time_();
  const std::string directory =
      fmt::format("{}/{:%Y%m%dT%H%M%S}Z-{}", channel.name, fmt::gmtime(time / 1s), to_integer(channel.id));
  const RecordingRecord recording{.channel = channel.name,
                                  .incarnation = channel.id,
                                  .location = {channel.config->recording_store, directory},
                                  .start_time = time};
  catalog_.put_recording(recording);
  put_recording_task(recording);
}

void ExportService::update_pushes(const ChannelEntry& channel) {
  if (channel.state != ChannelState::live || channel.is_stopped || !channel.config ||
      channel.config->request.format != MediaFormat::h264_aac)
    return;
  std::map<std::string, PushTask> outputs = find_settings(state_, channel.name).outputs;
  std::erase_if(outputs,
                [&](const auto& item) { return !is_push_allowed(item.second, state_.get_policy().exports); });
  auto& exports = leases_.get_exports();
  for (auto item = exports.upper_bound({channel.id});
       item != exports.end() && item->first.incarnation == channel.id;) {
    if (const ExportKey key = item++->first; !outputs.contains(key.output)) leases_.remove_export(key);
  }
  for (const auto& [name, push] : outputs) leases_.put_export({channel.id, name}, channel.name, push);
}

void ExportService::put_recording_task(const RecordingRecord& recording) {
  const bool is_log_expired = state_.get_view().find_channel(recording.incarnation) == nullptr;
  // The other half is for reading the output that has followed meanwhile, before it expires.
  const Duration archive_timeout = state_.get_policy().exports.max_backlog / 2;
  leases_.put_export({recording.incarnation}, recording.channel,
                     recording.state == RecordingState::deleting
                         ? ExportTask(DeleteTask{recording.location})
                         : RecordTask{recording.location, is_log_expired, archive_timeout});
}

void ExportService::check_exports() {
  std::erase_if(reservations_, [&](const auto& item) { return item.second.expiry_time <= state_.now(); });
  if (state_.now() >= next_scan_time_) {
    next_scan_time_ = state_.now() + scan_interval;
    for (const RecordingRecord& recording : catalog_.collect_unfinished()) put_recording_task(recording);
  }
  std::vector<ExportKey> ended;
  for (auto& [key, item] : leases_.get_exports()) {
    const ChannelEntry* channel = state_.get_view().find_channel(key.incarnation);
    item.is_live = channel != nullptr && channel->state <= ChannelState::live;
    announce_failure(item);
    if (key.output.empty() ? !check_recording(item, channel) : is_push_over(item, channel))
      ended.push_back(key);
  }
  for (const ExportKey& key : ended) leases_.remove_export(key);
  leases_.update_leases();
}

bool ExportService::check_recording(ExportLeases::Export& item, const ChannelEntry* channel) {
  const RecordingSummary& summary = item.status.recording;
  const bool is_finished = item.status.state == ExportState::finished;
  if (item.is_live && !is_finished && summary.gap_count == 0) return true;
  std::optional<RecordingRecord> recording =
      catalog_.find_recording(item.lease.channel, item.lease.key.incarnation);
  if (!recording || recording->state == RecordingState::ready || recording->state == RecordingState::failed)
    return false;
  if (recording->state == RecordingState::deleting) {
    if (is_finished) catalog_.remove_recording(*recording);
    return !is_finished;
  }
  const bool has_new_gap = summary.gap_count > recording->summary.gap_count;
  const bool is_stopped = recording->summary.is_stopped || (channel != nullptr && channel->is_stopped);
  const bool has_changed = has_new_gap || is_stopped != recording->summary.is_stopped;
  if (has_new_gap || is_finished) recording->summary = summary;
  recording->summary.is_stopped |= is_stopped;
  if (has_new_gap) {
    state_.record_event(
        make_recording_event(event_types::recording_gap, *recording,
                             fmt::format("is incomplete: gap_count={} missing_s={:.1f}", summary.gap_count,
                                         to_seconds(summary.gap_duration))));
  }
  if (is_finished) {
    finish_recording(*std::move(recording));
    return false;
  }
  if (has_changed) catalog_.put_recording(*recording);
  put_recording_task(*recording);
  return true;
}

void ExportService::finish_recording(RecordingRecord recording) {
  const RecordingSummary& summary = recording.summary;
  const bool has_media = summary.duration > 0s;
  recording.state = has_media ? RecordingState::ready : RecordingState::failed;
  catalog_.put_recording(recording);
  state_.record_event(
      has_media
          ? make_recording_event(event_types::recording_ready, recording,
                                 fmt::format("is ready: duration_s={:.1f} gap_count={}",
                                             to_seconds(summary.duration), summary.gap_count))
          : make_recording_event(event_types::recording_failed, recording, "has ended without any media"));
}

void ExportService::announce_failure(ExportLeases::Export& item) const {
  if (!item.failure_time || state_.now() - *item.failure_time < failure_announcement_delay ||
      std::exchange(item.is_failure_announced, true))
    return;
  const std::string& output = item.lease.key.output;
  state_.record_event({.type = event_types::export_failing,
                       .channel = item.lease.channel,
                       .incarnation = item.lease.key.incarnation,
                       .reason = output.empty() ? "recording" : "output",
                       .text = fmt::format("the {} of channel {:?} keeps failing: {}",
                                           output.empty() ? "recording" : fmt::format("output {:?}", output),
                                           item.lease.channel, item.status.error)});
}

FindRecordingReply ExportService::find_access(const FindRecording& request) const {
  const std::optional<RecordingRecord> recording =
      catalog_.find_recording(request.channel, request.incarnation);
  if (!recording || recording->state > RecordingState::ready) return {request.serial};
  const ChannelEntry* latest = state_.get_view().find_channel_by_name(request.channel);
  const bool is_superseded = request.incarnation == ChannelId::none && latest != nullptr &&
                             latest->is_broadcast_running() && latest->id != recording->incarnation;
  const ExportSettings settings = find_settings(state_, request.channel);
  if (is_superseded || !settings.recording) return {request.serial};
  return {request.serial, RecordingAccess{recording->incarnation, recording->location, settings.dvr_window,
                                          settings.recording->has_replay, is_stopped(*recording)}};
}

bool ExportService::is_stopped(const RecordingRecord& recording) const {
  const ChannelEntry* channel = state_.get_view().find_channel(recording.incarnation);
  return recording.summary.is_stopped || (channel != nullptr && channel->is_stopped) ||
         state_.get_view().get_blocks().contains({BlockKind::channel, recording.channel});
}

AdminReply ExportService::handle_request(const ResourceRequest& request) {
  if (request.method == ResourceMethod::list) {
    return make_document_reply(
        catalog_.list_recordings(request.query, std::bind_front(&ExportService::describe_recording, this)));
  }
  std::optional<RecordingRecord> recording = catalog_.find_recording(request.name);
  if (!recording)
    return {AdminOutcome::not_found, fmt::format("no recording has id={:?}", request.name.substr(0, 256))};
  if (request.method == ResourceMethod::remove) return delete_recording(*std::move(recording));
  require_condition(request.method == ResourceMethod::get, "unknown method={}", to_integer(request.method));
  return make_document_reply(describe_recording(*recording));
}

AdminReply ExportService::delete_recording(RecordingRecord recording) {
  const ChannelEntry* channel = state_.get_view().find_channel(recording.incarnation);
  if (channel != nullptr && channel->state != ChannelState::ended)
    return {AdminOutcome::conflict, "the broadcast is still being recorded; end it first"};
  if (std::ranges::count(state_.get_policy().exports.stores, recording.location.store) == 0) {
    catalog_.remove_recording(recording);
    return make_document_reply(
        {{"message",
          fmt::format("recording {:?} is no longer listed; its store is not configured, so its files stay",
                      recording.get_id())}});
  }
  recording.state = RecordingState::deleting;
  catalog_.put_recording(recording);
  put_recording_task(recording);
  return make_document_reply(
      {{"message", fmt::format("recording {:?} is being deleted", recording.get_id())}});
}

json ExportService::describe_status(const ExportLeases::Export& item) const {
  json status{
      {"state", state_names.at(std::min<size_t>(to_integer(item.status.state), state_names.size() - 1))}};
  if (const NodeEntry* holder = state_.get_view().find_node(item.holder)) {
    status["node"] = holder->name;
  } else {
    status["state"] = "waiting";
  }
  if (item.failure_time) status["error"] = item.status.error;
  return status;
}

json ExportService::describe_recording(const RecordingRecord& recording) const {
  RecordingRecord current = recording;
  const auto item = leases_.get_exports().find({recording.incarnation});
  const bool has_export = item != leases_.get_exports().end();
  if (has_export && item->second.status.recording.duration > recording.summary.duration)
    current.summary = item->second.status.recording;
  current.summary.is_stopped = is_stopped(recording);
  json document = format_recording(current);
  if (has_export) document["status"] = describe_status(item->second);
  return document;
}

json ExportService::count_exports() const {
  size_t recording_count = 0;
  size_t push_count = 0;
  size_t failing_count = 0;
  for (const auto& [key, item] : leases_.get_exports()) {
    if (std::holds_alternative<DeleteTask>(item.lease.task)) continue;
    ++(key.output.empty() ? recording_count : push_count);
    failing_count += item.failure_time || item.holder == NodeId::none;
  }
  return {{"running_recording_count", recording_count},
          {"running_push_count", push_count},
          {"failing_export_count", failing_count}};
}

json ExportService::describe_exports(const std::string& name) const {
  json document{{"outputs", json::object()}};
  const ChannelEntry* channel = state_.get_view().find_channel_by_name(name);
  if (channel == nullptr) return document;
  const auto& exports = leases_.get_exports();
  for (auto item = exports.lower_bound({channel->id});
       item != exports.end() && item->first.incarnation == channel->id; ++item) {
    json& status =
        item->first.output.empty() ? document["recording"] : document["outputs"][item->first.output];
    status = describe_status(item->second);
    if (item->first.output.empty())
      status["id"] = RecordingRecord{.channel = name, .incarnation = channel->id}.get_id();
  }
  return document;
}

}  // namespace tracksplit
