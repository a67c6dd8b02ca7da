#pragma once

#include <span>

#include "base/net/fork_join_pool.h"
#include "base/net/splice_sender.h"

namespace tracksplit {

class TcpConnection;
class TlsSession;

/// One loop iteration's writes of SharedFrames. They lie in one array, so the threads that perform them
/// access no connection and no reference count.
class SharedWriteBatch {
 public:
  struct Write {
    /// Null if the write has been cancelled.
    TcpConnection* connection = nullptr;
    /// Null is plaintext.
    TlsSession* tls = nullptr;
    int socket = -1;
    uint32_t run_index = 0;
    /// What the socket or the TLS session has taken. Zero before the write.
    size_t sent_size = 0;
    /// All of the frames have reached the socket.
    bool is_complete = false;
  };

  explicit SharedWriteBatch(size_t thread_count) : senders_(thread_count) {}

  /// Returns the write's index.
  size_t add_write(TcpConnection& connection, int socket, TlsSession* tls, const SharedFramesPointer& frames);
  std::span<Write> get_writes() { return writes_; }
  const SharedFrames& get_frames(const Write& write) const { return *runs_[write.run_index].frames; }
  /// Offers each socket its frames once, and sets `sent_size`.
  void perform_writes(ForkJoinPool& threads);
  void clear();

 private:
  /// Consecutive writes of the same frames.
  struct Run {
    SharedFramesPointer frames;
    std::vector<iovec> vectors;
    size_t write_count = 0;
  };
  /// The state of one thread.
  struct alignas(64) Sender {
    SpliceSender splicer;
    /// The run that `splicer` last tried to load, and whether it did.
    const Run* run = nullptr;
    bool is_loaded = false;
  };

  static size_t send_run(Sender& sender, Run& run, int socket);
  static void send_encrypted_run(const Run& run, Write& write);

  std::vector<Run> runs_;
  std::vector<Write> writes_;
  std::vector<Sender> senders_;
};

}  // namespace tracksplit
