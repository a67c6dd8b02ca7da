#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

namespace tracksplit {

/// A reference-counted slice of a heap block. Copies share the block and may cross threads.
class Bytes {
 public:
  Bytes() = default;
  Bytes(const Bytes& other) : block_(other.block_), data_(other.data_), size_(other.size_) {
    if (block_ != nullptr) block_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Bytes(Bytes&& other) noexcept
      : block_(std::exchange(other.block_, nullptr)),
        data_(std::exchange(other.data_, nullptr)),
        size_(std::exchange(other.size_, 0)) {}
  Bytes& operator=(Bytes other) noexcept {
    std::swap(block_, other.block_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Bytes() {
    if (block_ != nullptr && block_->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
      free_block(block_);
    }
  }

  /// Returns `size` uninitialized bytes.
  static Bytes allocate(size_t size);
  static Bytes copy_from(std::span<const uint8_t> source);
  static Bytes copy_from(std::string_view source);

  const uint8_t* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const uint8_t* begin() const { return data_; }
  const uint8_t* end() const { return data_ + size_; }
  std::string_view as_text() const { return {reinterpret_cast<const char*>(data_), size_}; }

  /// The caller must write only to bytes that no other slice covers yet.
  uint8_t* get_writable_data() { return data_; }
  bool is_unique() const {
    return block_ != nullptr && block_->reference_count.load(std::memory_order_acquire) == 1;
  }

  Bytes slice(size_t offset, size_t size) const {
    if (size == 0) return {};
    Bytes result(*this);
    result.data_ += offset;
    result.size_ = size;
    return result;
  }
  void remove_prefix(size_t size) {
    data_ += size;
    size_ -= size;
  }

  bool operator==(const Bytes& other) const { return as_text() == other.as_text(); }

 private:
  struct alignas(16) Block {
    std::atomic<uint32_t> reference_count{1};
  };
  static void free_block(Block* block);

  Block* block_ = nullptr;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace tracksplit
