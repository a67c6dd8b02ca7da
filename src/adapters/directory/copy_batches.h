#pragma once

#include <functional>

#include "base/wire/codec.h"
#include "protocol/peer/copy_messages.h"

namespace tracksplit {

/// Splits a CopyUpdate or a CopyReport of any size into messages. The last one has the other fields.
template <class Message>
class CopyBatches {
 public:
  CopyBatches(Message last, std::function<void(const Message&)> send)
      : last_(std::move(last)), send_(std::move(send)) {}

  void add_record(const IntentRecord& record) { add_item(last_.records, record); }
  void add_channel(const ChannelCopy& copy) { add_item(last_.channels, copy); }
  void finish() { send_(last_); }

 private:
  static constexpr size_t max_size = size_t{512} << 10;

  template <class Item>
  void add_item(std::vector<Item>& items, const Item& item) {
    if (size_ >= max_size) {
      send_({.has_more = true,
             .records = std::exchange(last_.records, {}),
             .channels = std::exchange(last_.channels, {})});
      size_ = 0;
    }
    items.push_back(item);
    size_ += get_encoded_size(item);
  }

  Message last_;
  std::function<void(const Message&)> send_;
  size_t size_ = 0;
};

}  // namespace tracksplit
