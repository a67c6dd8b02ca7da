#include "adapters/directory/view_fetcher.h"

namespace tracksplit {
namespace {

/// How often a node asks a merger for a view: without one, and with one.
constexpr Duration first_fetch_interval = control_timing.heartbeat_interval;
constexpr Duration refresh_interval = 10 * first_fetch_interval;
constexpr size_t max_fetch_count = 32;

}  // namespace

ViewFetcher::ViewFetcher(Runtime& runtime, const DirectoryView& view, const CacheUpdater& cache, Hello hello,
                         NodeId self, Handlers handlers)
    : runtime_(runtime),
      view_(view),
      cache_(cache),
      self_(self),
      handlers_(std::move(handlers)),
      links_(runtime, hello,
             {.on_frame = [this](Link& link, const Frame& frame) { handle_frame(link, frame); },
              .on_up = [this](Link& link) { send_request(link); }},
             control_timing),
      policy_({.refill_interval = first_fetch_interval}),
      next_merger_index_(runtime.generate_random()),
      timer_(runtime.create_timer([this] { ask_next_merger(); })) {}

void ViewFetcher::start_fetching() { ask_next_merger(); }

void ViewFetcher::schedule_fetching() {
  timer_->start_at(runtime_.now() + refresh_interval -
                   Duration{runtime_.generate_random() % (refresh_interval / 4).count()});
}

void ViewFetcher::stop_fetching() {
  timer_->cancel();
  is_refresh_due_ = true;
  while (!fetches_.empty()) close_fetch(fetches_.begin()->first);
}

void ViewFetcher::ask_next_merger() {
  for (auto item = fetches_.begin(); item != fetches_.end();) {
    const auto& [merger, fetch] = *item++;
    if (runtime_.now() >= fetch.deadline) close_fetch(merger);
  }
  timer_->start_at(runtime_.now() + (view_.is_initialized() ? refresh_interval : first_fetch_interval));
  const auto& mergers = cache_.get_mergers();
  if (mergers.empty()) return;
  const auto get_next_merger = [&] { return &mergers[next_merger_index_++ % mergers.size()]; };
  const DirectoryCache::Merger* merger = get_next_merger();
  if (merger->id == self_) merger = get_next_merger();
  if (merger->id == self_ || (!fetches_.contains(merger->id) && !policy_.try_hedge(runtime_.now()))) return;
  fetches_[merger->id].is_source = false;
  dial_merger(merger->id, merger->peer_address);
}

void ViewFetcher::ask_sources() {
  for (const NodeId id : handlers_.list_sources()) {
    const NodeEntry* source = view_.find_node(id);
    if (fetches_.size() >= max_fetch_count) return;
    if (id == self_ || source == nullptr || !asked_sources_.insert(id).second) continue;
    fetches_.try_emplace(id, Fetch{.is_source = true});
    dial_merger(id, source->peer_address);
  }
}

void ViewFetcher::dial_merger(NodeId merger, const std::string& address) {
  fetches_.at(merger).deadline = policy_.get_attempt_deadline(runtime_.now());
  // A merger that has no view does not answer, but it may have one by now.
  if (Link& link = links_.dial_peer(merger, address); link.is_up()) send_request(link);
}

void ViewFetcher::send_request(Link& link) {
  fetches_.at(link.get_peer()).deadline = policy_.get_attempt_deadline(runtime_.now());
  link.send(handlers_.make_request());
}

void ViewFetcher::handle_frame(Link& link, const Frame& frame) {
  const NodeId merger = link.get_peer();
  Fetch& fetch = fetches_.at(merger);
  if (frame.type == NameEntries::type) {
    std::ranges::move(decode<NameEntries>(frame.body).channels, std::back_inserter(fetch.entries));
    fetch.deadline = policy_.get_attempt_deadline(runtime_.now());
  }
  if (frame.type != FetchedDirectory::type) return;
  auto answer = decode<FetchedDirectory>(frame.body);
  const bool needs_refresh =
      is_refresh_due_ || (!fetch.is_source && (answer.has_coordinator || answer.snapshot));
  std::vector<ChannelEntry> entries = std::move(fetch.entries);
  close_fetch(merger);
  if (!handlers_.on_answer(std::move(answer.snapshot), std::move(entries))) return;
  if (needs_refresh) {
    is_refresh_due_ = false;
    asked_sources_ = {merger};
    handlers_.on_refresh();
  }
  ask_sources();
}

void ViewFetcher::close_fetch(NodeId merger) {
  links_.close_link(links_.find_dialed(merger)->get_id());
  fetches_.erase(merger);
}

}  // namespace tracksplit
