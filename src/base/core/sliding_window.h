#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/core/check.h"
#include "base/core/prefetch.h"

namespace tracksplit {

/// Values at consecutive ordinals in [get_first(), get_end()), held in a ring that grows as needed. Free
/// slots are raw memory, so push_back never waits for a cache miss on the old content.
template <class Value, class Index = uint64_t>
class SlidingWindow {
 public:
  SlidingWindow() = default;
  explicit SlidingWindow(Index first) : first_(first), end_(first) {}
  SlidingWindow(SlidingWindow&& other) noexcept { swap(other); }
  SlidingWindow& operator=(SlidingWindow&& other) noexcept {
    swap(other);
    return *this;
  }
  ~SlidingWindow() {
    drop_before(end_);
    if (slots_ != nullptr) std::allocator<Value>().deallocate(slots_, capacity_);
  }

  Index get_first() const { return first_; }
  Index get_end() const { return end_; }
  uint64_t size() const { return end_ - first_; }
  bool empty() const { return first_ == end_; }
  bool contains(Index ordinal) const { return ordinal >= first_ && ordinal < end_; }

  const Value& operator[](Index ordinal) const {
    TRACKSPLIT_CHECK(contains(ordinal));
    return *get_slot(ordinal);
  }
  Value& operator[](Index ordinal) { return const_cast<Value&>(std::as_const(*this)[ordinal]); }
  const Value& front() const { return (*this)[first_]; }
  Value& front() { return (*this)[first_]; }

  void push_back(Value value) {
    if (size() == capacity_) grow_capacity();
    std::construct_at(get_slot(end_++), std::move(value));
  }
  /// Removes the values below `ordinal`, which must not exceed get_end().
  void drop_before(Index ordinal) {
    TRACKSPLIT_CHECK(ordinal <= end_);
    for (; first_ < ordinal; ++first_) std::destroy_at(get_slot(first_));
  }
  void pop_front() { drop_before(first_ + 1); }

  /// Starts loading the slots of the ordinals in [first, end), whether or not they hold values.
  void prefetch_slots(Index first, Index end) const {
    if (slots_ == nullptr) return;
    for (Index ordinal = first; ordinal != end; ++ordinal) prefetch_bytes(get_slot(ordinal), sizeof(Value));
  }
  void prefetch_front() const { prefetch_slots(first_, first_ + 1); }
  /// The last value and the slot after it.
  void prefetch_back() const { prefetch_slots(end_ - 1, end_ + 1); }

 private:
  Value* get_slot(Index ordinal) const { return slots_ + (static_cast<uint64_t>(ordinal) & (capacity_ - 1)); }

  void swap(SlidingWindow& other) noexcept {
    std::swap(slots_, other.slots_);
    std::swap(capacity_, other.capacity_);
    std::swap(first_, other.first_);
    std::swap(end_, other.end_);
  }

  void grow_capacity() {
    SlidingWindow larger(first_);
    larger.capacity_ = capacity_ == 0 ? 4 : 2 * capacity_;
    larger.slots_ = std::allocator<Value>().allocate(larger.capacity_);
    for (; larger.end_ < end_; ++larger.end_) {
      std::construct_at(larger.get_slot(larger.end_), std::move(*get_slot(larger.end_)));
    }
    swap(larger);
  }

  Value* slots_ = nullptr;
  uint64_t capacity_ = 0;
  Index first_{};
  Index end_{};
};

}  // namespace tracksplit
