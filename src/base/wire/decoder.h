#pragma once

#include <algorithm>
#include <cstring>

#include "base/wire/codec_types.h"

namespace tracksplit {
namespace codec_detail {
[[noreturn]] void throw_malformed(const char* field, size_t value, size_t limit);
}  // namespace codec_detail

/// Reads values from `input`, which must outlive it. Enumerators are not range-checked.
class Decoder {
 public:
  explicit Decoder(const Bytes& input) : input_(input) {}

  size_t get_remaining_size() const { return input_.size() - offset_; }

  /// Reads only the base fields. A struct may derive added fields from them in a member finish_decoding().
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
      read_variant(value);
    } else {
      boost::pfr::for_each_field(value, [&](auto& field, auto index) {
        if constexpr (index < codec_detail::get_base_field_count<Value>()) this->read(field);
      });
      if constexpr (requires { value.finish_decoding(); }) value.finish_decoding();
    }
  }

  /// Reads `value`, and the rest of the input as its extension.
  template <class Value>
  void read_to_end(Value& value) {
    read(value);
    if (get_remaining_size() != 0) [[unlikely]]
      read_extension(value);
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

  template <class Value>
  void read_variant(Value& value) {
    constexpr size_t base_count = codec_detail::base_alternative_count<Value>;
    constexpr size_t count = std::variant_size_v<Value>;
    uint8_t tag = 0;
    read(tag);
    if (tag < base_count) {
      return boost::mp11::mp_with_index<base_count>(
          tag, [&](auto index) { this->read(value.template emplace<index>()); });
    }
    if (tag < codec_detail::sized_tag_bit) codec_detail::throw_malformed("tag", tag, base_count - 1);
    tag -= codec_detail::sized_tag_bit;
    const Bytes body = read_bytes(read_count());
    if (const bool is_reserved = tag == base_count; tag < count && !is_reserved) {
      boost::mp11::mp_with_index<count>(
          tag, [&](auto index) { Decoder(body).read_to_end(value.template emplace<index>()); });
    } else if constexpr (base_count < count) {
      value = UnknownAlternative{tag, body};
    } else {
      codec_detail::throw_malformed("tag", tag, count - 1);
    }
  }

  /// Skips the items of fields that this program does not know.
  template <class Value>
  [[gnu::cold]] void read_extension(Value& value) {
    while (get_remaining_size() != 0) {
      uint32_t index = 0;
      read(index);
      const Bytes body = read_bytes(read_count());
      if constexpr (codec_detail::has_added_fields<Value>()) Decoder(body).read_extension_item(value, index);
    }
  }

  template <class Value>
  void read_extension_item(Value& value, size_t item_index) {
    if constexpr (codec_detail::Optional<Value>) {
      if (value) read_extension_item(*value, item_index);
    } else if constexpr (codec_detail::Sequence<Value>) {
      if (item_index >= value.size())
        codec_detail::throw_malformed("element number", item_index + 1, value.size());
      read_extension(value[item_index]);
    } else {
      boost::pfr::for_each_field(value, [&](auto& field, auto index) {
        if (index != item_index) return;
        if constexpr (index < codec_detail::get_base_field_count<Value>()) {
          this->read_extension(field);
        } else {
          this->read_to_end(field);
        }
      });
    }
  }

  const Bytes& input_;
  size_t offset_ = 0;
};

/// Decodes all of `input`; throws ProtocolError if it is malformed.
template <class Value>
Value decode(const Bytes& input) {
  Value value{};
  Decoder(input).read_to_end(value);
  return value;
}

}  // namespace tracksplit
