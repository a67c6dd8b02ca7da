#pragma once

#include <cstddef>

namespace tracksplit {

/// Starts loading every cache line of `object`.
template <class Object>
void prefetch(const Object& object) {
  constexpr size_t line_size = 64;
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (size_t offset = 0; offset < sizeof object; offset += line_size) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + sizeof object - 1);
}

}  // namespace tracksplit
