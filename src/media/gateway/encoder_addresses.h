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
    encoders_[channel] = {.address = address};
  }
  /// The session outlives its encoder's connection. Does nothing if another encoder has taken the channel
  /// over.
  void mark_disconnected(const std::string& channel, const std::string& address) {
    const std::lock_guard lock(mutex_);
    if (has_address(channel, address)) encoders_.at(channel).is_disconnected = true;
  }
  /// Does nothing if another encoder has taken the channel over.
  void remove_address(const std::string& channel, const std::string& address) {
    const std::lock_guard lock(mutex_);
    if (has_address(channel, address)) encoders_.erase(channel);
  }
  std::string find_address(const std::string& channel) const {
    const std::lock_guard lock(mutex_);
    return encoders_.contains(channel) ? encoders_.at(channel).address : "";
  }
  bool is_disconnected(const std::string& channel) const {
    const std::lock_guard lock(mutex_);
    return encoders_.contains(channel) && encoders_.at(channel).is_disconnected;
  }

 private:
  struct Encoder {
    std::string address;
    bool is_disconnected = false;
  };

  /// Requires the lock.
  bool has_address(const std::string& channel, const std::string& address) const {
    return encoders_.contains(channel) && encoders_.at(channel).address == address;
  }

  mutable std::mutex mutex_;
  std::map<std::string, Encoder> encoders_;
};

}  // namespace tracksplit
