#include "base/security/reloading_signer.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>

namespace tracksplit {
namespace {

constexpr Duration reload_interval = 1s;

/// Identifies the content and permissions of a file without a descriptor. Empty if the file is missing.
std::string get_file_version(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return "";
  return fmt::format("{}/{}/{}.{}", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

}  // namespace

ReloadingSigner::ReloadingSigner(Credentials credentials, TokenScope scope)
    : credentials_(std::move(credentials)), scope_(scope) {
  reload_keys();
  // This throws an exception that names the missing or invalid file.
  if (files_.empty()) signer_ = std::make_shared<TokenSigner>(credentials_.load_token_signer(scope));
  thread_ = std::jthread([this](const std::stop_token& stop) { reload_until_stopped(stop); });
}

std::shared_ptr<const TokenSigner> ReloadingSigner::get_signer() const {
  const std::scoped_lock lock(mutex_);
  return signer_;
}

void ReloadingSigner::reload_until_stopped(const std::stop_token& stop) {
  std::mutex sleep_mutex;
  std::unique_lock sleep_lock(sleep_mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(sleep_lock, stop, reload_interval, [&] { return stop.stop_requested(); }))
    reload_keys();
}

// An invalid file must neither keep its previous secret valid, nor block the changes of other files. An
// unchanged one keeps its key if it cannot be read now, as at the limit of descriptors.
void ReloadingSigner::reload_keys() {
  std::vector<std::string> errors;
  std::vector<std::string> key_ids;
  try {
    key_ids = credentials_.list_accepted_key_ids(scope_);
  } catch (const std::system_error& error) {
    errors.emplace_back(error.what());
    for (const KeyFile& file : files_) key_ids.push_back(file.key.id);
  }
  std::vector<KeyFile> files;
  std::vector<TokenKey> keys;
  for (const std::string& id : key_ids) {
    const std::string version = get_file_version(credentials_.get_directory() / (id + ".key"));
    try {
      files.push_back({credentials_.load_token_key(id), version});
    } catch (const std::exception& error) {
      const auto previous = std::ranges::find_if(
          files_, [&](const KeyFile& file) { return file.key.id == id && file.version == version; });
      if (previous == files_.end() || version.empty()) {
        errors.push_back(fmt::format("refusing the tokens of a key: {}", error.what()));
        continue;
      }
      files.push_back(*previous);
    }
    keys.push_back(files.back().key);
  }
  if (keys.empty()) errors.emplace_back("no valid key is left");
  files_ = std::move(files);
  auto signer = std::make_shared<const TokenSigner>(scope_, std::move(keys));
  {
    const std::scoped_lock lock(mutex_);
    signer_ = std::move(signer);
  }
  if (std::exchange(last_errors_, errors) == errors) return;
  for (const std::string& error : errors) spdlog::warn("cannot load all token keys: cause={:?}", error);
}

}  // namespace tracksplit
