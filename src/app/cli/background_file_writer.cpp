#include "app/cli/background_file_writer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "adapters/storage/disk_thread.h"
#include "adapters/storage/file.h"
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
  pending_write_ = {std::move(content), /*is_replacement=*/true};
  condition_.notify_one();
}

void BackgroundFileWriter::append_content(std::string_view content) {
  const std::lock_guard lock(mutex_);
  if (!pending_write_) pending_write_.emplace(Write{});
  pending_write_->content += content;
  condition_.notify_one();
}

void BackgroundFileWriter::run_writes() {
  std::unique_lock lock(mutex_);
  for (bool is_last_attempt = false; !is_last_attempt;) {
    condition_.wait(lock, [this] { return is_stopping_ || pending_write_; });
    if (!pending_write_) return;
    is_last_attempt = is_stopping_;
    Write write = *std::exchange(pending_write_, std::nullopt);
    lock.unlock();
    const bool is_written = try_write(write);
    lock.lock();
    if (is_written) continue;
    if (!pending_write_ || !pending_write_->is_replacement) {
      if (pending_write_) write.content += pending_write_->content;
      pending_write_ = std::move(write);
    }
    condition_.wait_for(lock, retry_delay, [this] { return is_stopping_; });
  }
}

bool BackgroundFileWriter::try_write(const Write& write) {
  try {
    const Bytes content = Bytes::copy_from(write.content);
    if (write.is_replacement) {
      directory_.replace_file(name_, content);
      file_size_ = 0;
    } else {
      const storage::File file(directory_.get_path() / name_, O_WRONLY);
      file.write_at(file_size_, content);
      file.sync_data();
    }
    file_size_ += content.size();
    return true;
  } catch (const std::system_error& error) {
    spdlog::warn("cannot update {}, retrying in {} s: {}", name_, retry_delay / 1s, error.what());
    return false;
  }
}

}  // namespace tracksplit
