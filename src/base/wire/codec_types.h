#pragma once

// The kinds of values that the codec distinguishes, and the two ways in which a released type may grow.
// docs/internals/formats.md has the layout and the rules.

#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <optional>
#include <stdexcept>
#include <variant>

#include "base/core/byte_chain.h"
#include "base/core/time.h"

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

/// Lets a variant grow: the alternatives after this one are encoded with their size, so that an older program
/// can keep them as bytes and pass them on unchanged.
struct UnknownAlternative {
  uint8_t tag = 0;
  Bytes body;
};

namespace codec_detail {

/// Set in a variant's tag if a size follows it.
inline constexpr uint8_t sized_tag_bit = 0x80;

template <class Value>
concept Scalar = std::is_arithmetic_v<Value> || std::is_enum_v<Value> || std::is_same_v<Value, Duration> ||
                 std::is_same_v<Value, SourceTime>;
template <class Value>
concept Sequence = requires(const Value& value) { value.begin() + value.size(); };
template <class Value>
concept Optional = std::is_same_v<Value, std::optional<typename Value::value_type>>;
template <class Value>
concept Variant = requires { std::variant_size<Value>::value; };
/// Has no part that an extension can address. A variant carries the extension of its alternative itself.
template <class Value>
concept Leaf =
    Scalar<Value> || Variant<Value> ||
    boost::mp11::mp_contains<boost::mp11::mp_list<Bytes, ByteChain, std::string, EncodedTail>, Value>::value;

/// The fields from this index on were added after the struct was first released.
template <class Struct>
constexpr size_t get_base_field_count() {
  if constexpr (requires { Struct::base_field_count; }) {
    static_assert(Struct::base_field_count <= boost::pfr::tuple_size_v<Struct>);
    return Struct::base_field_count;
  } else {
    return boost::pfr::tuple_size_v<Struct>;
  }
}

/// The index of UnknownAlternative, or the size of a variant without one.
template <Variant Value>
inline constexpr size_t base_alternative_count = boost::mp11::mp_find<Value, UnknownAlternative>::value;

template <class Value>
constexpr bool has_added_fields() {
  if constexpr (Leaf<Value>) {
    return false;
  } else if constexpr (std::is_pointer_v<Value>) {
    return has_added_fields<std::remove_cv_t<std::remove_pointer_t<Value>>>();
  } else if constexpr (Sequence<Value> || Optional<Value>) {
    return has_added_fields<typename Value::value_type>();
  } else {
    return []<size_t... Index>(std::index_sequence<Index...>) {
      return get_base_field_count<Value>() < sizeof...(Index) ||
             (has_added_fields<boost::pfr::tuple_element_t<Index, Value>>() || ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<Value>>());
  }
}

}  // namespace codec_detail
}  // namespace tracksplit
