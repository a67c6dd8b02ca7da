#pragma once

#include <array>

#include "base/net/shared_frames.h"
#include "base/net/socket.h"

namespace tracksplit {

/// Sends the same bytes to many sockets with one copy in total. They are copied into kernel pages that a pipe
/// holds, and each socket gets references to those pages. The pages are never rewritten, so there is no
/// completion to wait for. It ignores SIGPIPE in the whole process, because splice has no MSG_NOSIGNAL.
class SpliceSender {
 public:
  /// Replaces the content. Returns false if it does not fit in a pipe, or if descriptors or memory are short.
  bool load_frames(const SharedFrames& frames);
  /// Offers the content to the non-blocking `socket`, and returns the accepted size; zero after an error.
  /// load_frames must have succeeded.
  size_t send_frames(int socket);

 private:
  /// The reading end, then the writing end.
  using DescriptorPair = std::array<UniqueDescriptor, 2>;

  void open_descriptors();
  void discard_bytes(const DescriptorPair& pipe, size_t size);

  /// Bytes pass through a socket because it stores them in 32 KiB pages. A pipe or a file uses 4 KiB pages,
  /// whose references cost as much as a copy (journal/edge-send-path.md).
  DescriptorPair page_source_;
  DescriptorPair content_pipe_;
  /// Holds the duplicate that one send consumes, and is empty between sends.
  DescriptorPair send_pipe_;
  UniqueDescriptor null_device_;
  size_t content_size_ = 0;
};

}  // namespace tracksplit
