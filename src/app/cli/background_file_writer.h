#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "app/cli/data_directory.h"

namespace tracksplit {

/// Keeps one file of a data directory at its latest content, on a thread of its own. A write that fails, as
/// on a full disk, is logged and repeated.
class BackgroundFileWriter {
 public:
  BackgroundFileWriter(const DataDirectory& directory, std::string name);
  /// Tries once more if the latest content is not written yet.
  ~BackgroundFileWriter();

  /// Replaces the file atomically.
  void set_content(std::string content);
  /// Appends to the content of an earlier set_content. A crash can leave any prefix of `content`.
  void append_content(std::string_view content);

 private:
  struct Write {
    std::string content;
    bool is_replacement = false;
  };

  void run_writes();
  bool try_write(const Write& write);

  const DataDirectory& directory_;
  const std::string name_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<Write> pending_write_;
  /// Of what the thread has written.
  size_t file_size_ = 0;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace tracksplit
