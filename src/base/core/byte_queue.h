#pragma once

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/core/byte_chain.h"
#include "base/core/prefetch.h"

namespace tracksplit {

/// A FIFO of bytes for vectored writes. Small appends are coalesced; large payloads are shared, not copied.
class ByteQueue {
 public:
  void append(const void* source, size_t size) {
    if (size > chunk_.size() - chunk_used_) [[unlikely]] {
      if (size == 0) return;
      start_chunk(size);
    }
    if (size != 0) std::memcpy(chunk_.get_writable_data() + chunk_used_, source, size);
    chunk_used_ += size;
    size_ += size;
  }
  void append(const Bytes& bytes) {
    if (bytes.size() < min_shared_size) return append(bytes.data(), bytes.size());
    append_shared(bytes);
  }
  /// Appends a reference to `bytes`, whatever its size.
  void append_shared(const Bytes& bytes);

  /// Starts loading the memory that the next appends write.
  void prefetch_end() const {
    prefetch_bytes(chunk_.data() + chunk_used_, std::min<size_t>(chunk_.size() - chunk_used_, 192));
  }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  /// Returns the content in order. The reference is valid until the next mutation.
  const std::deque<Bytes>& get_slices();
  void consume(size_t size);
  /// Removes and returns the content.
  ByteChain take_slices();
  /// Removes the content and returns it as one contiguous slice.
  Bytes take_all() { return take_slices().join_slices(); }

 private:
  /// Below this size a copy costs less than a reference and an iovec.
  static constexpr size_t min_shared_size = 1024;
  static constexpr size_t min_chunk_size = 256;
  static constexpr size_t max_chunk_size = 32 * 1024;

  void start_chunk(size_t min_size);
  void seal_chunk();
  Bytes take_chunk();

  std::deque<Bytes> slices_;
  Bytes chunk_;  ///< The unsealed part of the current block; its first chunk_used_ bytes follow slices_.
  size_t chunk_used_ = 0;
  size_t next_chunk_size_ = min_chunk_size;
  size_t size_ = 0;
};

}  // namespace tracksplit
