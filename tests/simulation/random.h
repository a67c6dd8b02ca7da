#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace tracksplit {

/// SplitMix64. Unlike the standard distributions, its results are the same with every standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t generate() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  /// Both bounds are inclusive.
  template <class Integer>
  Integer draw_integer(Integer min, Integer max) {
    return min + static_cast<Integer>(generate() % (static_cast<uint64_t>(max - min) + 1));
  }
  size_t draw_index(size_t count) { return generate() % count; }
  Duration draw_duration(Duration min, Duration max) {
    return Duration(draw_integer(min.count(), max.count()));
  }
  bool draw_boolean(double probability) {
    return static_cast<double>(generate() >> 11) * 0x1p-53 < probability;
  }

  template <class Container>
  auto& draw_element(Container& elements) {
    return elements[draw_index(elements.size())];
  }
  template <class Container>
  void shuffle(Container& elements) {
    for (size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[draw_index(count)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace tracksplit
