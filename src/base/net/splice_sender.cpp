#include "base/net/splice_sender.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

#include "base/core/check.h"

namespace tracksplit {
namespace {

/// A pipe has one slot per 4 KiB of this, and a slot refers to up to 32 KiB.
constexpr int pipe_capacity = 256 * 1024;

std::array<UniqueDescriptor, 2> open_pipe() {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), "pipe2");
  // If the user's pipe quota refuses this, large content does not fit and is sent by copying.
  fcntl(ends[0], F_SETPIPE_SZ, pipe_capacity);
  return {UniqueDescriptor(ends[0]), UniqueDescriptor(ends[1])};
}

size_t splice_bytes(int source, int destination, size_t size) {
  return std::max<ssize_t>(splice(source, nullptr, destination, nullptr, size, SPLICE_F_NONBLOCK), 0);
}

}  // namespace

bool SpliceSender::load_frames(const SharedFrames& frames) {
  try {
    if (!null_device_.is_open()) open_descriptors();
  } catch (const std::system_error&) {
    *this = {};
    return false;
  }
  discard_bytes(content_pipe_, std::exchange(content_size_, 0));
  ByteQueue input;
  for (const Bytes& slice : frames.slices) input.append_shared(slice);
  while (content_size_ < frames.size) {
    const size_t size =
        send_queue(page_source_[1].get(), input) != 0
            ? 0
            : splice_bytes(page_source_[0].get(), content_pipe_[1].get(), frames.size - content_size_);
    if (size == 0) {
      *this = {};
      return false;
    }
    content_size_ += size;
  }
  return true;
}

size_t SpliceSender::send_frames(int socket) {
  const ssize_t size = tee(content_pipe_[0].get(), send_pipe_[1].get(), content_size_, SPLICE_F_NONBLOCK);
  if (size <= 0) return 0;
  const size_t sent_size = splice_bytes(send_pipe_[0].get(), socket, size);
  discard_bytes(send_pipe_, size - sent_size);
  return sent_size;
}

void SpliceSender::open_descriptors() {
  std::signal(SIGPIPE, SIG_IGN);
  std::array<int, 2> ends{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()),
                    "socketpair");
  page_source_ = {UniqueDescriptor(ends[0]), UniqueDescriptor(ends[1])};
  content_pipe_ = open_pipe();
  send_pipe_ = open_pipe();
  null_device_ = UniqueDescriptor(check_system_call(open("/dev/null", O_WRONLY | O_CLOEXEC), "open"));
}

void SpliceSender::discard_bytes(const DescriptorPair& pipe, size_t size) {
  // A byte that stayed in the pipe would reach the next socket.
  TRACKSPLIT_CHECK(size == 0 || splice_bytes(pipe[0].get(), null_device_.get(), size) == size);
}

}  // namespace tracksplit
