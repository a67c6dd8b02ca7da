#pragma once

// The encoding of every value in the metadata store.

#include <fmt/format.h>

#include "adapters/etcd/metadata_store.h"
#include "base/wire/codec.h"

namespace tracksplit {

inline constexpr uint32_t store_format_version = 1;

struct StoredValue {
  uint32_t format_version = store_format_version;
  EncodedTail body;
};

template <class Value>
std::string encode_value(const Value& value) {
  return std::string(encode_to_bytes(StoredValue{.body = {encode_to_bytes(value)}}).as_text());
}

template <class Value>
Value decode_value(const StoreWrite& entry) {
  try {
    const auto stored = decode<StoredValue>(Bytes::copy_from(entry.value));
    if (stored.format_version != store_format_version) {
      throw ProtocolError(
          fmt::format("format_version={} is not {}", stored.format_version, store_format_version));
    }
    return decode<Value>(stored.body.bytes);
  } catch (const ProtocolError& error) {
    throw std::runtime_error(fmt::format("metadata key {:?} is unreadable: {}", entry.key, error.what()));
  }
}

}  // namespace tracksplit
