#pragma once

#include <liburing.h>

#include <span>
#include <unordered_map>

#include "net/shared_frames.h"

namespace tracksplit {

/// Submits many sends with one system call. It belongs to one thread.
class UringSender {
 public:
  static constexpr size_t max_batch_size = 32;

  struct Request {
    int socket;
    const msghdr* message;
    const SharedFramesPointer* frames;
    size_t* sent_size;
  };

  /// Throws std::system_error if the kernel refuses a ring.
  explicit UringSender(bool is_zero_copy);
  UringSender(const UringSender&) = delete;
  UringSender& operator=(const UringSender&) = delete;
  ~UringSender() { io_uring_queue_exit(&ring_); }

  /// Returns when every request has its `sent_size`. A full socket does not wait.
  void send_batch(std::span<const Request> requests);

 private:
  io_uring ring_{};
  const bool is_zero_copy_;
  uint64_t next_id_ = 0;
  /// Frames that the kernel may still read, by request id.
  std::unordered_map<uint64_t, SharedFramesPointer> pinned_frames_;
};

}  // namespace tracksplit
