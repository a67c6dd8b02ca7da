#include "adapters/etcd/member_disk.h"

#include <fcntl.h>

#include "adapters/storage/file.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* voter_marker = "voter";

void sync_directory(const fs::path& path) { storage::File(path, O_RDONLY).sync_all(); }

/// The marker goes first, so that a crash does not leave what looks like a damaged voter.
void erase_directory(const fs::path& path) {
  if (fs::remove(path / voter_marker)) sync_directory(path);
  fs::remove_all(path);
}

}  // namespace

bool MemberDisk::is_voter_directory(const fs::path& path) { return fs::exists(path / voter_marker); }

void MemberDisk::start_new_directory(const fs::path& kept_path) const {
  if (kept_path == get_current_path()) {
    erase_directory(get_previous_path());
    fs::rename(get_current_path(), get_previous_path());
  } else {
    erase_directory(get_current_path());
  }
  fs::create_directories(get_current_path());
  fs::permissions(get_current_path(), fs::perms::owner_all);
  sync_directory(parent_);
}

void MemberDisk::confirm_current_directory() const {
  storage::File(get_current_path() / voter_marker, O_WRONLY | O_CREAT).sync_all();
  sync_directory(get_current_path());
  erase_directory(get_previous_path());
  erase_directory(get_copy_path());
}

}  // namespace tracksplit
