#include "base/net/shared_write_batch.h"

#include "base/net/accepted_socket.h"

namespace tracksplit {
namespace {

/// Below either of these, copying for each socket is cheaper (journal/edge-send-path.md).
constexpr size_t min_splice_size = 16 * 1024;
constexpr size_t min_splice_write_count = 6;

}  // namespace

size_t SharedWriteBatch::add_write(TcpConnection& connection, int socket, TlsSession* tls,
                                   const SharedFramesPointer& frames) {
  if (runs_.empty() || runs_.back().frames != frames) {
    Run& run = runs_.emplace_back(Run{.frames = frames});
    for (const Bytes& slice : frames->slices) run.vectors.push_back(to_iovec(slice));
  }
  ++runs_.back().write_count;
  writes_.push_back({&connection, tls, socket, static_cast<uint32_t>(runs_.size() - 1)});
  return writes_.size() - 1;
}

void SharedWriteBatch::perform_writes(ForkJoinPool& threads) {
  threads.run_tasks(writes_.size(), [this](size_t index, size_t thread_index) {
    Write& write = writes_[index];
    if (write.connection == nullptr) return;
    Run& run = runs_[write.run_index];
    if (write.tls != nullptr) return send_encrypted_run(run, write);
    write.sent_size = send_run(senders_[thread_index], run, write.socket);
    write.is_complete = write.sent_size == run.frames->size;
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

void SharedWriteBatch::send_encrypted_run(const Run& run, Write& write) {
  TlsSession& tls = *write.tls;
  if (!tls.get_output().empty()) return;
  TlsSession::CiphertextBuffer ciphertext;
  write.sent_size = std::min(run.frames->size, TlsSession::max_batch_size);
  send_ciphertext(write.socket, tls,
                  std::span(ciphertext).first(tls.encrypt(run.vectors, write.sent_size, ciphertext)));
  write.is_complete = write.sent_size == run.frames->size && tls.get_output().empty();
}

}  // namespace tracksplit
