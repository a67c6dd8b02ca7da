#include "roles/merger/payload_fetcher.h"

namespace tracksplit {
namespace {

constexpr size_t max_holder_count = 16;
constexpr Duration request_interval = 100ms;
/// An ingest keeps the payloads for at least this long after a request.
constexpr Duration reply_timeout = min_replay_duration;

}  // namespace

void PayloadFetcher::handle_offer(Link& link, const ReplayOffer& offer) {
  if (log_.has_unit() && !get_frames().is_pending) return;
  std::erase_if(holders_, [&](const Holder& holder) {
    return holder.link == &link && holder.session_id == offer.session_id;
  });
  if (holders_.size() == max_holder_count) holders_.erase(holders_.begin());
  holders_.push_back({&link, offer.session_id});
}

void PayloadFetcher::close(const Link& link) {
  std::erase_if(holders_, [&](const Holder& holder) { return holder.link == &link; });
}

void PayloadFetcher::handle_reply(PayloadReply reply) {
  const DeferredFrames& frames = get_frames();
  if (!frames.is_pending || reply.first_timestamp != frames.restored_end) return;
  const bool is_last = reply.is_last || reply.frames.empty();
  const SourceTime end_timestamp = is_last ? frames.end_timestamp : reply.frames.back().timestamp + 1us;
  log_.append(FramePayloadsRecord{std::move(reply.frames), end_timestamp, is_last});
  awaited_index_.reset();
  for (Holder& holder : holders_) holder.is_asked = false;
}

void PayloadFetcher::handle_tick() {
  const DeferredFrames& frames = get_frames();
  if (!frames.is_pending) return;
  const Instant now = log_.runtime.get_observed_time();
  if (!awaited_index_) {
    awaited_index_ = log_.state.get_next_index() - 1;
    request_time_ = now + request_interval;
  }
  if (commit_index_ < *awaited_index_) request_time_ = std::max(request_time_, now + 1us);
  if (now < request_time_) return;
  if (now - request_time_ > reply_timeout) return abandon_payloads();
  for (Holder& holder : holders_) {
    if (!std::exchange(holder.is_asked, true))
      holder.link->send(PayloadRequest{{log_.channel}, holder.session_id, frames.term, frames.restored_end});
  }
}

void PayloadFetcher::abandon_payloads() {
  const DeferredFrames frames = get_frames();
  log_.append(FramePayloadsRecord{.end_timestamp = frames.restored_end, .is_last = true});
  const SourceTime first_timestamp = std::max(frames.restored_end, SourceTime(-max_timestamp_magnitude));
  log_.append(LossRecord{.ranges = {{Source::video, first_timestamp, frames.end_timestamp}}});
}

}  // namespace tracksplit
