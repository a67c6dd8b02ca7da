#include "net/shared_write_batch.h"

#include <boost/container/static_vector.hpp>

#include "net/experiment.h"
#include "net/uring_sender.h"

namespace tracksplit {
namespace {

/// Below either of these, copying for each socket is cheaper (journal/edge-send-path.md).
const size_t min_splice_size = read_experiment_setting("EDGE_MIN_SPLICE_SIZE", 16 * 1024);
const size_t min_splice_write_count = read_experiment_setting("EDGE_MIN_SPLICE_COUNT", 6);
/// 0 is one system call per write, 1 io_uring, and 2 io_uring with zero-copy sends.
const int uring_mode = read_experiment_setting("EDGE_URING_MODE", 0);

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
  if (uring_mode != 0) {
    // The pool hands out indexes in aligned batches, so the first index of each stands for all of it.
    const size_t batch_size = read_experiment_setting("EDGE_BATCH_SIZE", 8);
    return threads.run_tasks(writes_.size(), [this, batch_size](size_t first, size_t /*thread_index*/) {
      if (first % batch_size != 0) return;
      thread_local UringSender sender(uring_mode == 2);
      boost::container::static_vector<msghdr, UringSender::max_batch_size> messages;
      boost::container::static_vector<UringSender::Request, UringSender::max_batch_size> requests;
      for (Write& write : std::span(writes_).subspan(first, std::min(batch_size, writes_.size() - first))) {
        if (write.connection == nullptr) continue;
        Run& run = runs_[write.run_index];
        messages.push_back({.msg_iov = run.vectors.data(), .msg_iovlen = run.vectors.size()});
        requests.push_back({write.socket, &messages.back(), &run.frames, &write.sent_size});
      }
      sender.send_batch({requests.data(), requests.size()});
    });
  }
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
