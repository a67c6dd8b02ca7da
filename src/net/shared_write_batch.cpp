#include "net/shared_write_batch.h"

namespace tracksplit {
namespace {

/// Below either of these, copying for each socket is cheaper (journal/edge-send-path.md).
constexpr size_t min_splice_size = 16 * 1024;
constexpr size_t min_splice_write_count = 6;

}  // namespace

size_t SharedWriteBatch::add_write(TcpConnection& connection, int socket, const SharedFramesPointer& frames) {
  if (runs_.empty() || runs_.back().frames != frames) {
    Run& run = runs_.emplace_back(Run{.frames = frames});
    for (const Bytes& slice : frames->slices) run.vectors.push_back(to_iovec(slice));
  }
  ++runs_.back().write_count;
  writes_.push_back({&connection, socket, static_cast<uint32_t>(runs_.size() - 1)});
  return writes_.size() - 1;
}

void SharedWriteBatch::perform_writes(ForkJoinPool& threads) {
  threads.run_tasks(writes_.size(), [this](size_t index, size_t thread_index) {
    Write& write = writes_[index];
    if (write.connection == nullptr) return;
    write.sent_size = send_run(senders_[thread_index], runs_[write.run_index], write.socket);
  });
}

void SharedWriteBatch::clear() {
  if (runs_.empty()) return;
  runs_.clear();
  writes_.clear();
  for (Sender& sender : senders_) sender.run = nullptr;
}

size_t SharedWriteBatch::send_run(Sender& sender, Run& run, int socket) {
  if (run.frames->size >= min_splice_size && run.write_count >= min_splice_write_count) {
    if (std::exchange(sender.run, &run) != &run) sender.is_loaded = sender.splicer.load_frames(*run.frames);
    if (sender.is_loaded) return sender.splicer.send_frames(socket);
  }
  const msghdr message{.msg_iov = run.vectors.data(), .msg_iovlen = run.vectors.size()};
  return std::max<ssize_t>(sendmsg(socket, &message, MSG_NOSIGNAL), 0);
}

}  // namespace tracksplit
