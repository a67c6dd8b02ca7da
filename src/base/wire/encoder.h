#pragma once

#include "base/core/byte_queue.h"
#include "base/wire/codec_types.h"

namespace tracksplit {

/// `Sink` needs append(const void*, size_t) and append(const Bytes&), as ByteQueue has.
template <class Sink, class Value>
void encode(Sink& sink, const Value& value);

namespace codec_detail {

struct SizeCounter {
  size_t size = 0;
  void append(const void*, size_t count) { size += count; }
  void append(const Bytes& bytes) { size += bytes.size(); }
};

struct StringSink {
  std::string text;
  void append(const void* data, size_t count) { text.append(static_cast<const char*>(data), count); }
  void append(const Bytes& bytes) { text.append(bytes.as_text()); }
};

template <class Value>
bool has_same_encoding(const Value& left, const Value& right) {
  if constexpr (Scalar<Value>) {
    return left == right;
  } else {
    if constexpr (Sequence<Value>) {
      if (left.empty() || right.empty()) return left.empty() && right.empty();
    }
    StringSink left_sink;
    StringSink right_sink;
    encode(left_sink, left);
    encode(right_sink, right);
    return left_sink.text == right_sink.text;
  }
}

/// Encodes `key`, `body_size`, and the body that `write_body` writes to its argument.
template <class Sink, class Key, class Writer>
void encode_sized(Sink& sink, Key key, size_t body_size, const Writer& write_body) {
  encode(sink, key);
  encode(sink, static_cast<uint32_t>(body_size));
  if constexpr (std::is_same_v<Sink, SizeCounter>) {
    sink.size += body_size;
  } else {
    write_body(sink);
  }
}

template <class Writer>
size_t measure_size(const Writer& write_body) {
  SizeCounter counter;
  write_body(counter);
  return counter.size;
}

template <size_t Index, class Sink, class Value>
void encode_alternative(Sink& sink, const Value& variant) {
  using Alternative = std::variant_alternative_t<Index, Value>;
  static_assert(Index < sized_tag_bit);
  const Alternative& value = *std::get_if<Index>(&variant);
  const auto write_value = [&](auto& output) { encode(output, value); };
  if constexpr (Index == base_alternative_count<Value>) {
    encode(sink, UnknownAlternative{static_cast<uint8_t>(value.tag | sized_tag_bit), value.body});
  } else if constexpr (Index > base_alternative_count<Value> || has_added_fields<Alternative>()) {
    encode_sized(sink, uint8_t{Index | sized_tag_bit}, measure_size(write_value), write_value);
  } else {
    encode(sink, uint8_t{Index});
    write_value(sink);
  }
}

template <class Sink, class Value>
void encode_base(Sink& sink, const Value& value) {
  if constexpr (Scalar<Value>) {
    sink.append(&value, sizeof value);
  } else if constexpr (std::is_same_v<Value, EncodedTail>) {
    sink.append(value.bytes);
  } else if constexpr (std::is_same_v<Value, ByteChain>) {
    encode_base(sink, static_cast<uint32_t>(value.size()));
    for (const Bytes& slice : value.get_slices()) sink.append(slice);
  } else if constexpr (std::is_pointer_v<Value>) {
    encode_base(sink, *value);
  } else if constexpr (Sequence<Value>) {
    encode_base(sink, static_cast<uint32_t>(value.size()));
    if constexpr (std::is_same_v<Value, Bytes>) {
      sink.append(value);
    } else if constexpr (std::is_same_v<Value, std::string>) {
      sink.append(value.data(), value.size());
    } else {
      for (const auto& element : value) encode_base(sink, element);
    }
  } else if constexpr (Optional<Value>) {
    encode_base(sink, value.has_value());
    if (value) encode_base(sink, *value);
  } else if constexpr (Variant<Value>) {
    // Unlike std::visit on many alternatives, this compiles to a switch that can be inlined.
    boost::mp11::mp_with_index<std::variant_size_v<Value>>(
        value.index(), [&](auto index) { encode_alternative<index>(sink, value); });
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
      if constexpr (index < get_base_field_count<Value>()) encode_base(sink, field);
    });
  }
}

/// Writes one item for each field or element that is, or contains, an added field with another value than its
/// default.
template <class Sink, class Value>
void encode_extension(Sink& sink, const Value& value) {
  [[maybe_unused]] const auto add_item = [&](size_t index, const auto& write_body) {
    if (const size_t size = measure_size(write_body))
      encode_sized(sink, static_cast<uint32_t>(index), size, write_body);
  };
  if constexpr (!has_added_fields<Value>()) {
    return;
  } else if constexpr (std::is_pointer_v<Value> || Optional<Value>) {
    if (value) encode_extension(sink, *value);
  } else if constexpr (Sequence<Value>) {
    for (size_t index = 0; index < value.size(); ++index)
      add_item(index, [&](auto& output) { encode_extension(output, value[index]); });
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
      static_assert(!std::is_same_v<decltype(field), const EncodedTail&>,
                    "a reader would take the extension for a part of the tail");
      if constexpr (index < get_base_field_count<Value>()) {
        add_item(index, [&](auto& output) { encode_extension(output, field); });
      } else if (static const Value defaults{}; !has_same_encoding(field, boost::pfr::get<index>(defaults))) {
        add_item(index, [&](auto& output) { encode(output, field); });
      }
    });
  }
}

}  // namespace codec_detail

template <class Sink, class Value>
void encode(Sink& sink, const Value& value) {
  codec_detail::encode_base(sink, value);
  if constexpr (codec_detail::has_added_fields<Value>()) codec_detail::encode_extension(sink, value);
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

}  // namespace tracksplit
