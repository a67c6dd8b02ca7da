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

  void set_content(std::string content);

 private:
  void run_writes();
  bool try_write(const std::string& content) const;

  const DataDirectory& directory_;
  const std::string name_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<std::string> pending_content_;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace tracksplit
