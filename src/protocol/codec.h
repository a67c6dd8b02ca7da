#pragma once

// The binary encoding of all messages and log records: the fields of a struct in declaration order, integers
// little-endian, a u32 count before a sequence, and a u8 tag before an optional or a variant. Payloads are
// shared with the buffer that they were decoded from, never copied.

#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <variant>

#include "core/byte_queue.h"
#include "core/time.h"

namespace tracksplit {

static_assert(std::endian::native == std::endian::little, "the codec copies integers in host byte order");

/// Thrown for malformed input. The network layer reports it to the sender and closes that connection.
class ProtocolError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The rest of a message, left encoded so that it can be forwarded. Valid only as the last field.
struct EncodedTail {
  Bytes bytes;
};

namespace codec_detail {

template <class Value>
concept Scalar = std::is_arithmetic_v<Value> || std::is_enum_v<Value> || std::is_same_v<Value, Duration> ||
                 std::is_same_v<Value, SourceTime>;
template <class Value>
concept Sequence = requires(const Value& value) { value.begin() + value.size(); };
template <class Value>
concept Optional = std::is_same_v<Value, std::optional<typename Value::value_type>>;
template <class Value>
concept Variant = requires { std::variant_size<Value>::value; };

[[noreturn]] void throw_malformed(const char* field, size_t value, size_t limit);

struct SizeCounter {
  size_t size = 0;
  void append(const void*, size_t count) { size += count; }
  void append(const Bytes& bytes) { size += bytes.size(); }
};

}  // namespace codec_detail

/// `Sink` needs append(const void*, size_t) and append(const Bytes&), as ByteQueue has.
template <class Sink, class Value>
void encode(Sink& sink, const Value& value) {
  if constexpr (codec_detail::Scalar<Value>) {
    sink.append(&value, sizeof value);
  } else if constexpr (std::is_same_v<Value, EncodedTail>) {
    sink.append(value.bytes);
  } else if constexpr (std::is_same_v<Value, ByteChain>) {
    encode(sink, static_cast<uint32_t>(value.size()));
    for (const Bytes& slice : value.get_slices()) sink.append(slice);
  } else if constexpr (std::is_pointer_v<Value>) {
    encode(sink, *value);
  } else if constexpr (codec_detail::Sequence<Value>) {
    encode(sink, static_cast<uint32_t>(value.size()));
    if constexpr (std::is_same_v<Value, Bytes>) {
      sink.append(value);
    } else if constexpr (std::is_same_v<Value, std::string>) {
      sink.append(value.data(), value.size());
    } else {
      for (const auto& element : value) encode(sink, element);
    }
  } else if constexpr (codec_detail::Optional<Value>) {
    encode(sink, value.has_value());
    if (value) encode(sink, *value);
  } else if constexpr (codec_detail::Variant<Value>) {
    encode(sink, static_cast<uint8_t>(value.index()));
    // Unlike std::visit on many alternatives, this compiles to a switch that can be inlined.
    boost::mp11::mp_with_index<std::variant_size_v<Value>>(
        value.index(), [&](auto index) { encode(sink, *std::get_if<index>(&value)); });
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode(sink, field); });
  }
}

template <class Value>
size_t get_encoded_size(const Value& value) {
  codec_detail::SizeCounter counter;
  encode(counter, value);
  return counter.size;
}

template <class Value>
Bytes encode_to_bytes(const Value& value) {
  ByteQueue queue;
  encode(queue, value);
  return queue.take_all();
}

/// Reads values from `input`, which must outlive it. Enumerators are not range-checked.
class Decoder {
 public:
  explicit Decoder(const Bytes& input) : input_(input) {}

  size_t get_remaining_size() const { return input_.size() - offset_; }

  template <class Value>
  void read(Value& value) {
    if constexpr (std::is_same_v<Value, bool>) {
      value = read_tag(2) != 0;
    } else if constexpr (codec_detail::Scalar<Value>) {
      std::memcpy(static_cast<void*>(&value), input_.data() + advance(sizeof value), sizeof value);
    } else if constexpr (std::is_same_v<Value, EncodedTail>) {
      value.bytes = read_bytes(get_remaining_size());
    } else if constexpr (std::is_same_v<Value, Bytes>) {
      value = read_bytes(read_count());
    } else if constexpr (std::is_same_v<Value, ByteChain>) {
      value = {};
      value.append(read_bytes(read_count()));
    } else if constexpr (std::is_same_v<Value, std::string>) {
      value = read_bytes(read_count()).as_text();
    } else if constexpr (codec_detail::Sequence<Value>) {
      const size_t count = read_count();
      if (count > value.max_size()) codec_detail::throw_malformed("element count", count, value.max_size());
      value.clear();
      // A forged count must not allocate more than the input can fill.
      value.reserve(std::min(count, max_reserved_count));
      for (size_t index = 0; index < count; ++index) read(value.emplace_back());
    } else if constexpr (codec_detail::Optional<Value>) {
      value.reset();
      if (read_tag(2) != 0) read(value.emplace());
    } else if constexpr (codec_detail::Variant<Value>) {
      read_alternative(value, read_tag(std::variant_size_v<Value>));
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

 private:
  static constexpr size_t max_reserved_count = 256;

  size_t advance(size_t size) {
    if (size > get_remaining_size()) codec_detail::throw_malformed("field size", size, get_remaining_size());
    return std::exchange(offset_, offset_ + size);
  }
  Bytes read_bytes(size_t size) { return input_.slice(advance(size), size); }
  size_t read_count() {
    uint32_t count = 0;
    read(count);
    if (count > get_remaining_size()) codec_detail::throw_malformed("length", count, get_remaining_size());
    return count;
  }
  size_t read_tag(size_t tag_count) {
    uint8_t tag = 0;
    read(tag);
    if (tag >= tag_count) codec_detail::throw_malformed("tag", tag, tag_count - 1);
    return tag;
  }
  template <size_t Index = 0, class Value>
  void read_alternative(Value& value, size_t tag) {
    if constexpr (Index < std::variant_size_v<Value>) {
      tag == Index ? read(value.template emplace<Index>()) : read_alternative<Index + 1>(value, tag);
    }
  }

  const Bytes& input_;
  size_t offset_ = 0;
};

/// Decodes all of `input`; throws ProtocolError if it is malformed or has trailing bytes.
template <class Value>
Value decode(const Bytes& input) {
  Value value{};
  Decoder decoder(input);
  decoder.read(value);
  if (decoder.get_remaining_size() != 0) {
    codec_detail::throw_malformed("trailing byte count", decoder.get_remaining_size(), 0);
  }
  return value;
}

}  // namespace tracksplit
