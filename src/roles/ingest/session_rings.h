#pragma once

#include <map>
#include <memory>

#include "client/unit_ring.h"

namespace tracksplit {

/// The UnitRing of each session that this ingest has accepted. A ring outlives its connection by
/// min_replay_duration, because the publisher may fail together with the mergers, or return.
class SessionRings {
 public:
  /// The connection holds the result while it publishes.
  std::shared_ptr<UnitRing> get_ring(ChannelId channel, uint64_t session_id) {
    Session& session = sessions_[{channel, session_id}];
    session.expiry_time.reset();
    return session.ring;
  }

  /// Call it periodically.
  void drop_expired_rings(Instant observed_time) {
    for (auto item = sessions_.begin(); item != sessions_.end();) {
      Session& session = item->second;
      if (!session.expiry_time && session.ring.use_count() == 1)
        session.expiry_time = observed_time + min_replay_duration;
      item = session.expiry_time && observed_time >= *session.expiry_time ? sessions_.erase(item)
                                                                          : std::next(item);
    }
  }

  size_t count_payload_bytes() const {
    size_t byte_count = 0;
    for (const auto& [key, session] : sessions_) byte_count += session.ring->get_payload_byte_count();
    return byte_count;
  }

 private:
  struct Session {
    std::shared_ptr<UnitRing> ring = std::make_shared<UnitRing>();
    /// Set once no connection holds the ring.
    std::optional<Instant> expiry_time;
  };

  std::map<std::pair<ChannelId, uint64_t>, Session> sessions_;
};

}  // namespace tracksplit
