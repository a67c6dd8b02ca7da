#pragma once

#include <algorithm>
#include <utility>

#include "protocol/peer/activity_messages.h"

namespace tracksplit {

/// Counts refused publishers, in bounded memory, until the next report to the coordinator.
class RefusalCounter {
 public:
  /// Refusals beyond these limits are counted without their channel name.
  static constexpr size_t max_name_count = 20;
  static constexpr size_t max_name_size = 255;

  void add_refusal(std::string_view channel, RefusalCause cause) {
    if (cause == RefusalCause::invalid_token || channel.size() > max_name_size ||
        refusals_.size() >= max_name_count)
      channel = "";
    const auto found = std::ranges::find_if(refusals_, [&](const PublisherRefusal& refusal) {
      return refusal.channel == channel && refusal.cause == cause;
    });
    if (found == refusals_.end()) return refusals_.push_back({std::string(channel), cause});
    ++found->count;
  }

  std::vector<PublisherRefusal> take_refusals() { return std::exchange(refusals_, {}); }

 private:
  std::vector<PublisherRefusal> refusals_;
};

}  // namespace tracksplit
