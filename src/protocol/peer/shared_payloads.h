#pragma once

#include <map>

#include "protocol/peer/lease_messages.h"

namespace tracksplit {

/// The frames of one channel that one link has carried, at either end. See PayloadSharing.
class SharedPayloads {
 public:
  SharedWork omit_repeated(Work work, Position first_needed_position) {
    SharedWork message{PayloadSharing::none, first_needed_position, std::move(work)};
    drop_before(first_needed_position);
    if (frames_.contains(message.work.position)) {
      message.sharing = PayloadSharing::repeated;
      message.work.unit.payload = {};
    } else if (frames_.size() < max_frame_count) {
      message.sharing = frames_.empty() ? PayloadSharing::first : PayloadSharing::kept;
      frames_[message.work.position] = {};
    }
    return message;
  }

  /// Returns false if the payload was not kept.
  bool restore_repeated(SharedWork& message) {
    Unit& unit = message.work.unit;
    drop_before(message.first_needed_position);
    if (message.sharing == PayloadSharing::none) return true;
    if (message.sharing == PayloadSharing::first) frames_.clear();
    if (message.sharing != PayloadSharing::repeated) {
      if (frames_.size() < max_frame_count) frames_[message.work.position] = {unit.checksum, unit.payload};
      return true;
    }
    const auto found = frames_.find(message.work.position);
    if (found == frames_.end() || found->second.checksum != unit.checksum) return false;
    unit.payload = found->second.payload;
    return true;
  }

 private:
  struct KeptFrame {
    uint32_t checksum = 0;
    Bytes payload;
  };

  static constexpr size_t max_frame_count = 256;

  void drop_before(Position position) { frames_.erase(frames_.begin(), frames_.lower_bound(position)); }

  std::map<Position, KeptFrame> frames_;
};

}  // namespace tracksplit
