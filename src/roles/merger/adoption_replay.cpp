#include "roles/merger/adoption_replay.h"

namespace tracksplit {

AdoptionReplay::AdoptionReplay(StoredLog& log, const Takeover::Adoption& adoption,
                               const std::function<void()>& on_readable)
    : log_(log), shared_index_(adoption.shared_index) {
  constexpr std::array any_bundle{std::numeric_limits<BundleIndex>::max()};
  // New followers copy the log from its last committed checkpoint on.
  head_replay_ = LogReplay::create(log, any_bundle, log.get_commit_index(), on_readable);
  if (head_replay_ == nullptr)
    head_replay_ = LogReplay::create(log, any_bundle, log.get_last_index(), on_readable);
  if (head_replay_ != nullptr && log.is_cached(get_next_index())) head_replay_ = nullptr;
  if (head_replay_ != nullptr) head_replay_->fill_cache(log);
  if (!adoption.is_lossless && shared_index_ != LogIndex{})
    shared_replay_ = LogReplay::create(log, any_bundle, shared_index_, on_readable);
}

LogReplay::Status AdoptionReplay::replay_available() {
  using Status = LogReplay::Status;
  const Status head_status =
      head_replay_ == nullptr ? Status::complete : head_replay_->replay_available(log_.get_last_index());
  if (head_status != Status::complete || shared_replay_ == nullptr) return head_status;
  const Status shared_status = shared_replay_->replay_available(shared_index_);
  if (shared_status == Status::in_progress) return shared_status;
  if (shared_status == Status::complete) {
    for (const OutputCursor& output : shared_replay_->get_state().get_outputs().outputs)
      shared_bundle_ends_.push_back(output.next_bundle);
  }
  return Status::complete;
}

}  // namespace tracksplit
