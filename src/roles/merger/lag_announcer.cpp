#include "roles/merger/lag_announcer.h"

#include "protocol/stored/directory_entries.h"

namespace tracksplit {
namespace {

/// A starved loop reaches this in its first measurement.
constexpr Duration min_announced_lag = max_queueing_delay / 4;
/// Pacing itself lowers the lag, and its end releases the whole backlog.
constexpr Duration min_announcement_time = 4 * load_report_interval;
constexpr float min_saturated_utilization = 0.75F;

}  // namespace

LagAnnouncer::LagAnnouncer(Runtime& runtime, const Directory& directory, LinkPool& links)
    : runtime_(runtime), directory_(directory), links_(links) {
  runtime.set_overrun_handler([this] {
    lag_end_time_ = runtime_.now() + min_announcement_time;
    announcement_ = measure_lag(announcement_.lacks_disk_bandwidth);
    // Each repetition replaces a heartbeat.
    announce_lag();
  });
}

LagAnnouncer::~LagAnnouncer() { runtime_.set_overrun_handler(nullptr); }

void LagAnnouncer::add_link(Link& link) {
  std::erase_if(link_ids_, [this](LinkId id) { return links_.find(id) == nullptr; });
  link_ids_.insert(link.get_id());
  if (announcement_ != MergerLag{}) link.send(announcement_);
  if (link.get_peer_role() != Role::ingest) return;
  if (has_cutoff()) link.send(MergerCutoff{cutoff_});
  if (!channels_.channels.empty()) link.send(channels_);
}

MergerLag LagAnnouncer::measure_lag(bool lacks_disk_bandwidth) {
  const Instant now = runtime_.now();
  if (runtime_.get_lag() >= min_announced_lag || runtime_.is_starved())
    lag_end_time_ = now + min_announcement_time;
  if (runtime_.get_utilization() >= min_saturated_utilization || runtime_.is_starved())
    saturation_end_time_ = now + min_announcement_time;
  const bool is_lagging = now < lag_end_time_;
  return {.is_lagging = is_lagging,
          .lacks_disk_bandwidth = lacks_disk_bandwidth,
          .is_overrunning = runtime_.is_overrunning(),
          .has_idle_time = is_lagging && !lacks_disk_bandwidth && now >= saturation_end_time_};
}

void LagAnnouncer::handle_tick(bool lacks_disk_bandwidth) {
  const MergerLag announcement = measure_lag(lacks_disk_bandwidth);
  if (std::exchange(announcement_, announcement) != announcement) announce_lag();
  update_cutoff();
  announce_channels();
}

template <class Message>
void LagAnnouncer::send_to_ingests(const Message& message) {
  for (const LinkId id : link_ids_) {
    if (Link* link = links_.find(id); link != nullptr && link->get_peer_role() == Role::ingest)
      link->send(message);
  }
}

void LagAnnouncer::announce_channels() {
  if (announcement_ == MergerLag{} && !has_cutoff()) return channels_.channels.clear();
  if (!channels_.channels.empty() && runtime_.now() < next_channel_announcement_time_) return;
  next_channel_announcement_time_ = runtime_.now() + 2 * load_report_interval;
  MergerChannels current;
  for (const auto& [id, channel] : directory_.get_channels()) {
    if (channel.state == ChannelState::live &&
        std::ranges::count(channel.replicas, directory_.get_self_id()) != 0)
      current.channels.push_back({get_channel_rank(channel), channel.replicas});
  }
  if (current.channels == channels_.channels) return;
  channels_ = std::move(current);
  send_to_ingests(channels_);
}

void LagAnnouncer::set_proposal(const Link& link, const ChannelRank& cutoff) {
  if (link.get_peer_role() != Role::ingest) return;
  proposals_[link.get_id()] = cutoff;
  update_cutoff();
}

void LagAnnouncer::update_cutoff() {
  std::erase_if(proposals_, [this](const auto& item) {
    return item.second == no_cutoff || links_.find(item.first) == nullptr;
  });
  ChannelRank cutoff = no_cutoff;
  for (const auto& [id, proposal] : proposals_) {
    if (links_.find(id)->is_up()) cutoff = std::min(cutoff, proposal);
  }
  if (std::exchange(cutoff_, cutoff) != cutoff) send_to_ingests(MergerCutoff{cutoff});
}

void LagAnnouncer::announce_lag() {
  for (const LinkId id : link_ids_) {
    if (Link* link = links_.find(id)) link->send(announcement_);
  }
}

}  // namespace tracksplit
