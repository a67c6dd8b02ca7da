#include "base/core/byte_queue.h"

#include <algorithm>

namespace tracksplit {

void ByteQueue::append_shared(const Bytes& bytes) {
  if (bytes.empty()) return;
  seal_chunk();
  slices_.push_back(bytes);
  size_ += bytes.size();
}

const std::deque<Bytes>& ByteQueue::get_slices() {
  seal_chunk();
  return slices_;
}

void ByteQueue::consume(size_t size) {
  seal_chunk();
  size_ -= size;
  while (size > 0 && size >= slices_.front().size()) {
    size -= slices_.front().size();
    slices_.pop_front();
  }
  if (size > 0) slices_.front().remove_prefix(size);
}

ByteChain ByteQueue::take_slices() {
  ByteChain chain;
  for (Bytes& slice : slices_) chain.append(std::move(slice));
  slices_.clear();
  chain.append(take_chunk());
  size_ = 0;
  return chain;
}

void ByteQueue::start_chunk(size_t min_size) {
  seal_chunk();
  // Chunks grow with use, so that a mostly idle connection holds little memory.
  chunk_ = Bytes::allocate(std::max(min_size, next_chunk_size_));
  next_chunk_size_ = std::min(next_chunk_size_ * 2, max_chunk_size);
}

void ByteQueue::seal_chunk() {
  if (chunk_used_ != 0) slices_.push_back(take_chunk());
}

Bytes ByteQueue::take_chunk() {
  Bytes slice = chunk_.slice(0, chunk_used_);
  chunk_.remove_prefix(std::exchange(chunk_used_, 0));
  return slice;
}

}  // namespace tracksplit
