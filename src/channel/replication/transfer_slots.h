#pragma once

#include <map>
#include <memory>

#include "base/core/identifiers.h"

namespace tracksplit {

enum class Transfer : uint8_t {
  /// The head of a log, for a replica without which its channel cannot commit.
  needed_head,
  head,
  /// History that fewer than two voters hold.
  needed_history,
  history,
};

/// Limits how many channels copy old entries to or from one peer at once, so that live entries keep their
/// latency. Each kind has its own slots, so a stalled channel never waits for the repair of a running one.
class TransferSlots {
 public:
  /// Returns null if none is free. The slot is free again when the pointer is destroyed.
  std::shared_ptr<void> acquire_slot(NodeId peer, Transfer transfer) {
    std::weak_ptr<void>& entry = slots_[{peer, transfer}];
    const bool is_needed = transfer == Transfer::needed_head || transfer == Transfer::needed_history;
    if (entry.use_count() >= (is_needed ? needed_slot_count : slot_count)) return nullptr;
    if (!entry.expired()) return entry.lock();
    std::shared_ptr<void> slot = std::make_shared<char>();
    entry = slot;
    std::erase_if(slots_, [](const auto& item) { return item.second.expired(); });
    return slot;
  }

 private:
  static constexpr long slot_count = 2;
  static constexpr long needed_slot_count = 16;

  std::map<std::pair<NodeId, Transfer>, std::weak_ptr<void>> slots_;
};

}  // namespace tracksplit
