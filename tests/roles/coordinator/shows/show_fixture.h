#pragma once

#include <gmock/gmock.h>

#include "app/admin/cluster_client.h"
#include "roles/coordinator/control_plane_fixture.h"

namespace tracksplit {

/// A control plane with the media pipeline, whose leaders have a publisher and accept all parameters.
class ShowTest : public ControlPlaneTest {
 protected:
  using json = nlohmann::json;

  void SetUp() override {
    policy_.pipelines.push_back(make_media_pipeline());
    edit_report_ = [this](ChannelReport& report) {
      const auto merger = std::ranges::find_if(mergers_, [&](const TestNode* node) {
        const ChannelEntry* entry = node->directory->find_channel(report.channel);
        return entry != nullptr && entry->replicas.front() == node->entry.id;
      });
      const ChannelEntry& entry = *(*merger)->directory->find_channel(report.channel);
      report.is_ended = entry.state >= ChannelState::stopping;
      if (!has_input_ || entry.state == ChannelState::starting) return;
      report.session_id = 1;
      report.timeline_limit = SourceTime{1h};
      const ParameterChange& change = entry.config.value().parameter_change;
      if (!change.is_pending() || !answers_changes_) return;
      const bool is_rejected = change.parameters.find("rejected") != std::string::npos;
      report.parameter_result = {change.version, is_rejected ? std::optional("bad value") : std::nullopt};
    };
    start_cluster(3);
    client_.emplace(simulation_.add_host("operator"), coordinator_addresses_);
  }

  AdminResult send_request(const ResourceRequest& request) {
    std::optional<AdminResult> result;
    client_->access_resource(request, [&](AdminResult outcome) { result = std::move(outcome); });
    EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }, 100s));
    simulation_.run_for(10ms);
    return result.value();
  }
  AdminResult put_show(const std::string& name, const std::string& body) {
    return send_request({ResourceKind::show, ResourceMethod::put, name, body});
  }
  AdminResult patch_show(const std::string& name, const std::string& body) {
    return send_request({ResourceKind::show, ResourceMethod::patch, name, body});
  }
  AdminResult get_show(const std::string& name) {
    return send_request({ResourceKind::show, ResourceMethod::get, name});
  }

  static ChannelRequest make_media_request(const std::string& name) {
    ChannelRequest request = make_request(name);
    request.format = MediaFormat::h264_aac;
    return request;
  }
  ChannelId start_broadcast(const ChannelRequest& request) {
    const OpenResult result = open_channel(request);
    if (const Error* error = std::get_if<Error>(&result)) throw std::runtime_error(error->message);
    simulation_.run_for(50ms);
    return std::get<ChannelId>(result);
  }
  void end_broadcast(const std::string& name) {
    ASSERT_EQ(execute_request({AdminAction::end_channel, name}), AdminOutcome::ok);
    simulation_.run_for(50ms);
  }
  json get_parameters(ChannelId id, const std::string& track_name) const {
    const std::vector<TrackConfig> tracks = get_entry(id).config.value().tracks;
    const auto track = std::ranges::find(tracks, track_name, &TrackConfig::name);
    if (track == tracks.end()) throw std::runtime_error("no track is named " + track_name);
    return track->stage.parameters.empty() ? json::object() : json::parse(track->stage.parameters);
  }
  void replace_leader() {
    kill_coordinator(get_leader());
    simulation_.run_for(3s);
  }

  bool has_input_ = true;
  bool answers_changes_ = true;
  std::optional<ClusterClient> client_;
};

}  // namespace tracksplit
