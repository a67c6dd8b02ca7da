#pragma once

#include <fmt/format.h>

#include <map>

#include "protocol/lease_messages.h"

namespace tracksplit {

/// The frames of one batch of Work on one link, at either end. See PayloadSharing.
class SharedPayloads {
 public:
  SharedWork omit_repeated(Work work) {
    PayloadSharing sharing = PayloadSharing::none;
    if (payloads_.contains(work.position)) {
      sharing = PayloadSharing::repeated;
      work.unit.payload = {};
    } else if (payloads_.size() < max_frame_count) {
      sharing = payloads_.empty() ? PayloadSharing::first : PayloadSharing::kept;
      payloads_[work.position] = {};
    }
    return {sharing, std::move(work)};
  }

  /// Throws ProtocolError if the payload was not kept.
  void restore_repeated(SharedWork& message) {
    Work& work = message.work;
    if (message.sharing == PayloadSharing::first) payloads_.clear();
    if (message.sharing != PayloadSharing::repeated) {
      if (payloads_.size() < max_frame_count) payloads_[work.position] = work.unit.payload;
      return;
    }
    const auto found = payloads_.find(work.position);
    if (found == payloads_.end())
      throw ProtocolError(fmt::format("no payload was kept for position={}", work.position));
    work.unit.payload = found->second;
  }

 private:
  static constexpr size_t max_frame_count = 256;

  std::map<Position, Bytes> payloads_;
};

}  // namespace tracksplit
