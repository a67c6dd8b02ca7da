#include "adapters/directory/name_watches.h"

#include "adapters/directory/view_digest.h"

namespace tracksplit {
namespace {

/// Clients return, and the viewers of a channel tend to arrive together.
constexpr Duration unused_name_timeout = 30s;
/// For a name without entries, of which a client can invent any number.
constexpr Duration unused_empty_name_timeout = 2s;
/// Paces the connections to mergers.
constexpr Duration refresh_interval_per_name = 10ms;

}  // namespace

NameWatches::NameWatches(Runtime& runtime, DirectoryView& view, CoordinatorSession& session, Hello self,
                         Role role, std::function<void(ChannelId)> on_channel_change)
    : runtime_(runtime),
      view_(view),
      session_(session),
      needs_configs_(role == Role::ingest),
      on_channel_change_(std::move(on_channel_change)),
      lookup_(runtime, view, self, needs_configs_,
              {.on_answer = [this](NameEntries answer) { handle_merger_answer(std::move(answer)); },
               .on_end =
                   [this](const std::string& name) {
                     if (has_needed_config(name) && !session_.is_responsive()) mark_known(names_.at(name));
                   }}),
      waiter_timer_(runtime.create_timer([this] { expire_waiters(); })),
      sweep_timer_(runtime, 1s, [this] { drop_unused_names(); }) {}

NameWatch NameWatches::watch_name(const std::string& name, const std::function<void()>& on_lookup_end) {
  if (name.size() > max_watched_name_size) return nullptr;
  auto item = names_.find(name);
  if (item == names_.end() && names_.size() < max_watched_name_count) {
    item = names_.try_emplace(name).first;
    if (has_session_) send_watch(name, item->second);
  }
  Name* state = item != names_.end() ? &item->second : nullptr;
  if (on_lookup_end && (state == nullptr || !state->is_known)) {
    if (waiters_.empty()) waiter_timer_->start_at(runtime_.now() + lookup_timeout);
    waiters_.push_back(
        std::make_shared<Waiter>(Waiter{runtime_.get_observed_time() + lookup_timeout, on_lookup_end}));
    if (state != nullptr) state->waiters.push_back(waiters_.back());
  }
  if (state == nullptr) return nullptr;
  state->use_time = runtime_.now();
  if (!state->is_known) {
    lookup_.start_lookup(name, has_session_ && session_.is_responsive()
                                   ? NameLookup::hedge_delay + session_.get_round_trip_time()
                                   : 0us);
  }
  return state->watch;
}

bool NameWatches::is_name_known(const std::string& name) const {
  const auto found = names_.find(name);
  return found != names_.end() ? found->second.is_known : name.size() > max_watched_name_size;
}

bool NameWatches::is_incarnation_removed(const std::string& name, ChannelId channel) const {
  if (view_.find_channel(channel) != nullptr || view_.is_id_unknown(channel)) return false;
  const auto found = names_.find(name);
  return found != names_.end() && channel != ChannelId::none &&
         channel <
             (is_confirmed(found->second) ? view_.get_next_channel_id() : found->second.next_channel_id);
}

void NameWatches::add_name(WatchNames& request, const std::string& name, Name& state) {
  state.serial = request.serial;
  request.added.push_back({name, compute_name_digest(view_, name, needs_configs_)});
  unconfirmed_names_.emplace_back(request.serial, name);
}

void NameWatches::send_watch(const std::string& name, Name& state) {
  WatchNames request{++last_serial_};
  add_name(request, name, state);
  session_.send(request);
}

void NameWatches::handle_session_start() {
  has_session_ = true;
  WatchNames request{++last_serial_};
  for (auto& [name, state] : names_) add_name(request, name, state);
  if (!request.added.empty()) session_.send(request);
}

void NameWatches::handle_session_end() {
  has_session_ = false;
  unconfirmed_names_.clear();
  for (auto& [name, state] : names_) {
    if (is_confirmed(state)) state.next_channel_id = view_.get_next_channel_id();
    state.serial = 0;
  }
}

void NameWatches::handle_message(NameEntries answer) {
  if (const auto found = names_.find(answer.name); found != names_.end())
    merge_entries(found->second, std::move(answer));
}

void NameWatches::handle_message(const WatchConfirmed& message) {
  confirmed_serial_ = message.serial;
  view_.set_next_channel_id(message.next_channel_id);
  while (!unconfirmed_names_.empty() && unconfirmed_names_.front().first <= message.serial) {
    const auto found = names_.find(unconfirmed_names_.front().second);
    unconfirmed_names_.pop_front();
    if (found == names_.end() || !is_confirmed(found->second)) continue;
    lookup_.cancel_lookup(found->first);
    mark_known(found->second);
  }
}

void NameWatches::filter_update(DirectoryUpdate& update) const {
  std::erase_if(update.channels, [this](const ChannelEntry& entry) {
    const auto found = names_.find(entry.name);
    return found == names_.end() || !is_confirmed(found->second);
  });
}

void NameWatches::refresh_names() {
  Duration delay{};
  for (const auto& [name, state] : names_)
    lookup_.start_lookup(name, std::exchange(delay, delay + refresh_interval_per_name));
}

void NameWatches::handle_merger_answer(NameEntries answer) {
  // The coordinator's answer is worth waiting for.
  if (!answer.is_current && has_session_ && session_.is_responsive()) return;
  const std::string name = answer.name;
  const bool is_current = answer.is_current;
  Name& state = names_.at(name);
  // The digest of the pending watch is then outdated.
  if (merge_entries(state, std::move(answer)) && has_session_) send_watch(name, state);
  const bool has_entry = view_.find_channel_by_name(name) != nullptr;
  if (is_current && (!has_entry || has_needed_config(name))) lookup_.cancel_lookup(name);
  if (!has_needed_config(name)) {
    state.is_known = false;
  } else if (is_current || has_entry) {
    mark_known(state);
  }
}

bool NameWatches::merge_entries(Name& state, NameEntries answer) {
  std::vector<ChannelId> changed;
  for (const ChannelId id : std::set(view_.list_incarnations(answer.name))) {
    if (id >= answer.next_channel_id || view_.is_id_unknown(id) ||
        std::ranges::count(answer.channels, id, &ChannelEntry::id) != 0)
      continue;
    view_.erase_channel(id);
    changed.push_back(id);
  }
  for (ChannelEntry& entry : answer.channels) {
    const ChannelId id = entry.id;
    const ChannelEntry* known = view_.find_channel(id);
    if (entry.name != answer.name) throw ProtocolError("NameEntries has an entry of another name");
    if (known == nullptr && id < state.next_channel_id && !view_.is_id_unknown(id) && !answer.is_current)
      continue;
    if (known != nullptr && known->name == entry.name && entry.revision < known->revision) continue;
    if (view_.put_channel(std::move(entry))) changed.push_back(id);
  }
  state.next_channel_id = std::max(state.next_channel_id, answer.next_channel_id);
  if (on_channel_change_) std::ranges::for_each(changed, on_channel_change_);
  return !changed.empty();
}

bool NameWatches::has_needed_config(const std::string& name) const {
  const ChannelEntry* latest = view_.find_channel_by_name(name);
  return !needs_configs_ || (latest != nullptr && latest->config);
}

void NameWatches::mark_known(Name& state) {
  state.is_known = true;
  for (const std::shared_ptr<Waiter>& waiter : std::exchange(state.waiters, {})) {
    if (waiter->on_lookup_end) std::exchange(waiter->on_lookup_end, nullptr)();
  }
}

void NameWatches::expire_waiters() {
  while (!waiters_.empty()) {
    const std::shared_ptr<Waiter> waiter = waiters_.front();
    const Duration remaining = waiter->deadline - runtime_.get_observed_time();
    if (waiter->on_lookup_end && remaining > 0us) return waiter_timer_->start_at(runtime_.now() + remaining);
    waiters_.pop_front();
    if (waiter->on_lookup_end) std::exchange(waiter->on_lookup_end, nullptr)();
  }
}

void NameWatches::drop_unused_names() {
  lookup_.close_unused_links();
  WatchNames request;
  for (auto& [name, state] : names_) {
    std::erase_if(state.waiters, [](const auto& waiter) { return !waiter->on_lookup_end; });
    if (state.watch.use_count() > 1) state.use_time = runtime_.now();
    const bool is_empty = view_.list_incarnations(name).empty();
    if (runtime_.now() - state.use_time >= (is_empty ? unused_empty_name_timeout : unused_name_timeout))
      request.removed.push_back(name);
  }
  std::vector<ChannelId> dropped;
  for (const std::string& name : request.removed) {
    names_.erase(name);
    lookup_.cancel_lookup(name);
    std::ranges::copy(view_.list_incarnations(name), std::back_inserter(dropped));
  }
  for (const ChannelId id : dropped) view_.erase_channel(id);
  if (has_session_ && !request.removed.empty()) session_.send(request);
  if (on_channel_change_) std::ranges::for_each(dropped, on_channel_change_);
}

}  // namespace tracksplit
