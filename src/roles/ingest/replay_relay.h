#pragma once

#include <fmt/format.h>

#include "roles/ingest/leader_stream.h"

namespace tracksplit {

/// Passes a publisher's answers to PublishReplayRequest on to the leader that has asked last.
class ReplayRelay {
 public:
  explicit ReplayRelay(const LeaderStream& stream) : stream_(stream) {}

  void record_request(const ReplayRequest& request) {
    request_ = request;
    ++pending_count_;
  }
  bool is_awaited() const {
    return pending_count_ > 0 && stream_.get_link() != nullptr && stream_.get_key() == request_.stream;
  }

  // These throw ProtocolError if no request is pending.
  void forward_unit(StampedUnit stamped) const {
    require_request();
    if (is_awaited())
      stream_.get_link()->send(ReplayUnit{request_.stream, request_.session_id, std::move(stamped)});
  }
  void forward_end(PublishReplayEnd summary) {
    require_request();
    if (summary.rejected.size() > PublishReplayEnd::max_rejected_range_count) {
      throw ProtocolError(fmt::format("rejected has {} ranges, expected at most {}", summary.rejected.size(),
                                      PublishReplayEnd::max_rejected_range_count));
    }
    if (pending_count_ == 1 && is_awaited())
      stream_.get_link()->send(ReplayEnd{request_.stream, request_.session_id, std::move(summary)});
    --pending_count_;
  }

 private:
  void require_request() const {
    if (pending_count_ == 0) throw ProtocolError("received a replay without a PublishReplayRequest");
  }

  const LeaderStream& stream_;
  ReplayRequest request_;
  size_t pending_count_ = 0;
};

}  // namespace tracksplit
