#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "core/check.h"

namespace tracksplit {

/// Values at consecutive ordinals in [get_first(), get_end()), held in a ring that grows as needed.
template <class Value>
class SlidingWindow {
 public:
  SlidingWindow() = default;
  explicit SlidingWindow(uint64_t first) : first_(first), end_(first) {}

  uint64_t get_first() const { return first_; }
  uint64_t get_end() const { return end_; }
  uint64_t size() const { return end_ - first_; }
  bool empty() const { return first_ == end_; }
  bool contains(uint64_t ordinal) const { return ordinal >= first_ && ordinal < end_; }

  const Value& operator[](uint64_t ordinal) const {
    TRACKSPLIT_CHECK(contains(ordinal));
    return slots_[ordinal & mask_];
  }
  Value& operator[](uint64_t ordinal) { return const_cast<Value&>(std::as_const(*this)[ordinal]); }
  const Value& front() const { return (*this)[first_]; }
  Value& front() { return (*this)[first_]; }

  void push_back(Value value) {
    if (slots_.empty() || size() > mask_) grow();
    slots_[end_++ & mask_] = std::move(value);
  }
  /// Removes the values below `ordinal`, which must not exceed get_end().
  void drop_before(uint64_t ordinal) {
    for (; first_ < ordinal; ++first_) (*this)[first_] = Value{};
  }
  void pop_front() { drop_before(first_ + 1); }

 private:
  void grow() {
    std::vector<Value> slots(slots_.empty() ? 4 : 2 * slots_.size());
    for (uint64_t ordinal = first_; ordinal < end_; ++ordinal) {
      slots[ordinal & (slots.size() - 1)] = std::move(slots_[ordinal & mask_]);
    }
    slots_ = std::move(slots);
    mask_ = slots_.size() - 1;
  }

  std::vector<Value> slots_;
  uint64_t mask_ = 0;
  uint64_t first_ = 0;
  uint64_t end_ = 0;
};

}  // namespace tracksplit
