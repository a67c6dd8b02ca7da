#pragma once

// Arithmetic for enumerations that number the elements of a sequence. As with pointers, a count can be added
// to an ordinal, and the difference of two is a count. No conversion to or from an integer is implicit.

#include <concepts>
#include <limits>
#include <type_traits>

namespace tracksplit {

template <class Enum>
  requires std::is_enum_v<Enum>
constexpr auto to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

template <class Enum>
inline constexpr bool is_ordinal = false;
template <class Enum>
concept Ordinal = is_ordinal<Enum>;

template <Ordinal Value>
constexpr Value operator+(Value value, std::underlying_type_t<Value> count) {
  return Value{to_integer(value) + count};
}
template <Ordinal Value>
constexpr Value operator-(Value value, std::underlying_type_t<Value> count) {
  return Value{to_integer(value) - count};
}
template <Ordinal Value>
constexpr auto operator-(Value end, Value first) {
  return to_integer(end) - to_integer(first);
}
template <Ordinal Value>
constexpr Value& operator+=(Value& value, std::underlying_type_t<Value> count) {
  return value = value + count;
}
template <Ordinal Value>
constexpr Value& operator++(Value& value) {
  return value += 1;
}
template <Ordinal Value>
constexpr Value operator++(Value& value, int) {
  return ++value - 1;
}
template <Ordinal Value>
constexpr Value& operator--(Value& value) {
  return value = value - 1;
}

/// Lets fmt print an ordinal as its number.
template <Ordinal Value>
constexpr auto format_as(Value value) {
  return to_integer(value);
}

}  // namespace tracksplit

/// The primary template would return zero as the maximum.
template <tracksplit::Ordinal Value>
struct std::numeric_limits<Value> {  // NOLINT(cert-dcl58-cpp)
  static constexpr bool is_specialized = false;
  static constexpr Value max() { return Value{numeric_limits<underlying_type_t<Value>>::max()}; }
};
