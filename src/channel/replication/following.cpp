#include "channel/replication/following.h"

namespace tracksplit {

std::optional<AppendReply> Following::handle_append(Append message) {
  is_needed_ = message.is_receiver_needed;
  is_leader_suspected_ = message.is_sender_isolated;
  const EntryId previous = message.suffix.previous;
  const uint32_t generation = get_generation_number(message.term);
  // A takeover reads the commit index as that of the log's own generation.
  const auto advance_commit_index = [&](LogIndex matched_index) {
    if (log_.get_generation() == generation)
      log_.advance_commit_index(std::min(message.commit_index, matched_index));
  };
  if (environment_.is_store_congested) {
    // The commit index still advances, because retention depends on it and may free the space that ends the
    // congestion.
    const EntryId match = log_.find_possible_match(previous);
    if (match.term == previous.term) advance_commit_index(match.index);
    return AppendReply{.round = message.round, .status = AppendStatus::not_ready};
  }

  const LogIndex last_index = previous.index + message.suffix.entries.count;
  if (!log_.merge_suffix(std::move(message.suffix), generation)) {
    return AppendReply{.round = message.round,
                       .status = AppendStatus::mismatch,
                       .position = log_.find_possible_match(previous)};
  }
  if (message.duty == ReplicaDuty::standby && last_index == log_.get_last_index()) log_.release_entries();
  is_reply_requested_ |=
      last_index == previous.index || round_ != message.round || last_index <= acknowledged_index_;
  is_catching_up_ = last_index < message.commit_index;
  if (is_catching_up_) environment_.extend_head_copy();
  round_ = message.round;
  matched_index_ = std::max(matched_index_, last_index);
  advance_commit_index(matched_index_);
  return std::nullopt;
}

std::optional<AppendReply> Following::take_acknowledgement() {
  const LogIndex index = std::min(matched_index_, log_.get_synced_index());
  if (!log_.is_state_synced() || (index <= acknowledged_index_ && !is_reply_requested_)) return std::nullopt;
  if (is_catching_up_ && !is_needed_ && index > acknowledged_index_ &&
      !environment_.work_budget.try_acknowledge_head(log_.get_channel()))
    return std::nullopt;
  acknowledged_index_ = index;
  is_reply_requested_ = false;
  return AppendReply{.round = round_, .status = AppendStatus::synced, .position = {.index = index}};
}

}  // namespace tracksplit
