#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <utility>

namespace tracksplit {

/// Bounds the memory of incomplete messages across the connections of one listener. The largest message is
/// evicted first, and the oldest among equals, because ordinary messages are small and complete at once.
class AssemblyBudget {
 public:
  /// The share of one connection.
  class Reservation : public boost::intrusive::list_base_hook<> {
   public:
    /// `on_eviction` must free the message. It may run inside any reservation's resize.
    Reservation(std::shared_ptr<AssemblyBudget> budget, std::function<void()> on_eviction)
        : budget_(std::move(budget)), on_eviction_(std::move(on_eviction)) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { release(); }

    void resize(size_t size) {
      if (size == size_) return;
      release();
      if (size == 0) return;
      size_ = size;
      budget_->reserved_size_ += size;
      budget_->reservations_.push_back(*this);
      while (budget_->reserved_size_ > budget_->max_size_) {
        Reservation& largest = *std::ranges::max_element(budget_->reservations_, {}, &Reservation::size_);
        largest.release();
        largest.on_eviction_();
      }
    }

   private:
    void release() {
      if (size_ != 0) budget_->reservations_.erase(budget_->reservations_.iterator_to(*this));
      budget_->reserved_size_ -= std::exchange(size_, 0);
    }

    std::shared_ptr<AssemblyBudget> budget_;
    std::function<void()> on_eviction_;
    size_t size_ = 0;
  };

  explicit AssemblyBudget(size_t max_size) : max_size_(max_size) {}

 private:
  const size_t max_size_;
  size_t reserved_size_ = 0;
  boost::intrusive::list<Reservation> reservations_;
};

}  // namespace tracksplit
