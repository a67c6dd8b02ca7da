#pragma once

#include <map>

#include "adapters/links/link_pool.h"
#include "protocol/peer/replay_messages.h"

namespace tracksplit {

/// The payloads that a session's replay has omitted, until the leader has fetched them. They outlive the
/// ring, which drops them as soon as the session continues. See PayloadDeferralRecord.
class DeferredPayloads {
 public:
  /// `timestamp` includes the session's offset. The payloads of another term are dropped.
  void add_payload(Term term, SourceTime timestamp, Bytes payload, Instant now) {
    if (std::exchange(term_, term) != term) payloads_.clear();
    payloads_.emplace(timestamp, std::move(payload));
    expiry_time_ = now + request_timeout;
  }

  void send_payloads(Link& link, const PayloadRequest& request, Instant now) {
    if (request.term != term_ || payloads_.empty()) return;
    PayloadReply reply{request.stream, request.first_timestamp};
    auto item = payloads_.lower_bound(request.first_timestamp);
    for (size_t size = 0; item != payloads_.end() && size < max_reply_size; ++item) {
      if (!reply.frames.empty() && item->first - reply.frames.front().timestamp >= max_reply_duration) break;
      reply.frames.push_back({item->first, item->second});
      size += item->second.size();
    }
    reply.is_last = item == payloads_.end();
    // The next leader repeats the last request if its reply was not committed.
    expiry_time_ = now + (reply.is_last ? min_replay_duration : request_timeout);
    link.send(reply);
  }

  /// True while a leader may request further payloads.
  bool is_in_use(Instant now) const { return !payloads_.empty() && now <= expiry_time_; }

  void drop_expired_payloads(Instant now) {
    if (!is_in_use(now)) payloads_.clear();
  }

 private:
  /// A leader asks only after its previous entries have committed, which further takeovers can delay.
  static constexpr Duration request_timeout = 30s;
  static constexpr Duration max_reply_duration = 500ms;
  static constexpr size_t max_reply_size = 1024 * 1024;

  Term term_{};
  std::map<SourceTime, Bytes> payloads_;
  Instant expiry_time_;
};

}  // namespace tracksplit
