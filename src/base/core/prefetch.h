#pragma once

// A merger visits hundreds of channels per iteration, each through a chain of cache misses. Loading each link
// of the chain a few items ahead overlaps the misses; see journal/merger-cpu.md.

#include <cstddef>
#include <vector>

namespace tracksplit {

/// Starts loading every cache line of `size` bytes. `address` need not be valid.
inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t line_size = 64;
  const auto* bytes = static_cast<const char*>(address);
  if (size == 0) return;
  for (size_t offset = 0; offset < size; offset += line_size) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + size - 1);
  // GCC deletes the calls of a function whose only effects are prefetches.
  asm volatile("");
}

template <class Object>
void prefetch_object(const Object& object) {
  prefetch_bytes(&object, sizeof object);
}

template <class Element>
void prefetch_elements(const std::vector<Element>& elements) {
  prefetch_bytes(elements.data(), elements.size() * sizeof(Element));
}

/// Calls `handle(index)` for each index of `items` in order, and some items earlier `prefetch(item, depth)`
/// for each depth below `depth_count` in order. `handle` may append to `items`.
template <class Item, class Prefetch, class Handle>
void for_each_prefetched(const std::vector<Item>& items, size_t depth_count, Prefetch prefetch,
                         Handle handle) {
  constexpr size_t distance = 2;
  for (size_t step = 0; step < items.size() + depth_count * distance; ++step) {
    for (size_t depth = 0; depth <= depth_count && depth * distance <= step; ++depth) {
      const size_t index = step - depth * distance;
      if (index >= items.size()) continue;
      depth == depth_count ? handle(index) : prefetch(items[index], depth);
    }
  }
}

}  // namespace tracksplit
