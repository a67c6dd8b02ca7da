#include "app/cli/background_file_writer.h"

#include <spdlog/spdlog.h>

#include "adapters/storage/disk_thread.h"
#include "base/core/time.h"

namespace tracksplit {
namespace {

constexpr Duration retry_delay = 10s;

}  // namespace

BackgroundFileWriter::BackgroundFileWriter(const DataDirectory& directory, std::string name)
    : directory_(directory),
      name_(std::move(name)),
      thread_(storage::start_disk_thread("file-writer", [this] { run_writes(); })) {}

BackgroundFileWriter::~BackgroundFileWriter() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_one();
}

void BackgroundFileWriter::set_content(std::string content) {
  const std::lock_guard lock(mutex_);
  pending_content_ = std::move(content);
  condition_.notify_one();
}

void BackgroundFileWriter::run_writes() {
  std::unique_lock lock(mutex_);
  for (bool is_last_attempt = false; !is_last_attempt;) {
    condition_.wait(lock, [this] { return is_stopping_ || pending_content_; });
    if (!pending_content_) return;
    is_last_attempt = is_stopping_;
    std::string content = *std::exchange(pending_content_, std::nullopt);
    lock.unlock();
    const bool is_written = try_write(content);
    lock.lock();
    if (is_written) continue;
    if (!pending_content_) pending_content_ = std::move(content);
    condition_.wait_for(lock, retry_delay, [this] { return is_stopping_; });
  }
}

bool BackgroundFileWriter::try_write(const std::string& content) const {
  try {
    directory_.replace_file(name_, Bytes::copy_from(content));
    return true;
  } catch (const std::system_error& error) {
    spdlog::warn("cannot update {}, retrying in {} s: {}", name_, retry_delay / 1s, error.what());
    return false;
  }
}

}  // namespace tracksplit
