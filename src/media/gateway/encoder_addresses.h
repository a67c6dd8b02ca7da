#pragma once

#include <map>
#include <mutex>
#include <string>

namespace tracksplit {

/// The address of the encoder that publishes each channel, which the ingest cannot see behind the gateway.
/// Any thread may use it.
class EncoderAddresses {
 public:
  void set_address(const std::string& channel, const std::string& address) {
    const std::lock_guard lock(mutex_);
    addresses_[channel] = address;
  }
  /// Does nothing if another encoder has taken the channel over.
  void remove_address(const std::string& channel, const std::string& address) {
    const std::lock_guard lock(mutex_);
    if (const auto item = addresses_.find(channel); item != addresses_.end() && item->second == address)
      addresses_.erase(item);
  }
  std::string find_address(const std::string& channel) const {
    const std::lock_guard lock(mutex_);
    return addresses_.contains(channel) ? addresses_.at(channel) : "";
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> addresses_;
};

}  // namespace tracksplit
