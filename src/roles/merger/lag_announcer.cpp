#include "roles/merger/lag_announcer.h"

#include "protocol/peer/stream_messages.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {
namespace {

/// A starved loop reaches this in its first measurement.
constexpr Duration min_announced_lag = max_queueing_delay / 4;
/// Pacing itself lowers the lag, and its end releases the whole backlog.
constexpr Duration min_announcement_time = 4 * load_report_interval;
/// Input that pacing cannot reduce must not stop the oldest channels too.
constexpr Duration max_probe_delay = 2 * load_report_interval;

}  // namespace

LagAnnouncer::LagAnnouncer(Runtime& runtime, LinkPool& links) : runtime_(runtime), links_(links) {
  // Each repetition replaces a heartbeat.
  runtime.set_overrun_handler([this] {
    lag_end_time_ = runtime_.now() + min_announcement_time;
    announce_lag(true);
  });
}

LagAnnouncer::~LagAnnouncer() { runtime_.set_overrun_handler(nullptr); }

void LagAnnouncer::add_link(Link& link) {
  std::erase_if(link_ids_, [this](LinkId id) { return links_.find(id) == nullptr; });
  link_ids_.insert(link.get_id());
  if (is_lagging_) link.send(MergerLag{.is_lagging = true});
}

void LagAnnouncer::add_probe(const Link& link) {
  probe_deadlines_.try_emplace(link.get_id(), runtime_.now() + max_probe_delay);
  answer_timer_->start_at(runtime_.now());
}

void LagAnnouncer::answer_probes() {
  std::erase_if(probe_deadlines_, [this](const auto& item) {
    const auto& [id, deadline] = item;
    if (runtime_.has_unread_input() && runtime_.now() < deadline) return false;
    if (Link* link = links_.find(id)) link->send(MergerLag{.is_lagging = is_lagging_, .is_reply = true});
    return true;
  });
  if (!probe_deadlines_.empty()) answer_timer_->start_at(runtime_.now());
}

void LagAnnouncer::handle_tick() {
  if (runtime_.get_lag() >= min_announced_lag) lag_end_time_ = runtime_.now() + min_announcement_time;
  const bool is_lagging = runtime_.now() < lag_end_time_;
  if (is_lagging != is_lagging_) announce_lag(is_lagging);
}

void LagAnnouncer::announce_lag(bool is_lagging) {
  is_lagging_ = is_lagging;
  for (const LinkId id : link_ids_) {
    if (Link* link = links_.find(id)) link->send(MergerLag{.is_lagging = is_lagging});
  }
}

}  // namespace tracksplit
