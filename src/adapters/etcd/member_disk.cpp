#include "adapters/etcd/member_disk.h"

#include <fcntl.h>

#include "adapters/storage/file.h"

namespace tracksplit {
namespace {

constexpr const char* voter_marker = "voter";
constexpr const char* unconfirmed_marker = "unconfirmed";

}  // namespace

void MemberDisk::erase() const {
  remove_marker(voter_marker);
  remove_marker(unconfirmed_marker);
  std::filesystem::remove_all(path_ / "member");
  std::filesystem::create_directories(path_);
  std::filesystem::permissions(path_, std::filesystem::perms::owner_all);
}

LogPosition MemberDisk::read_voter_position() const {
  return std::filesystem::exists(path_ / voter_marker) ? read_log_position(path_) : LogPosition{};
}

void MemberDisk::mark_as_voter() const { create_marker(voter_marker); }

bool MemberDisk::is_membership_unconfirmed() const {
  return std::filesystem::exists(path_ / unconfirmed_marker);
}

void MemberDisk::mark_membership_unconfirmed() const { create_marker(unconfirmed_marker); }

void MemberDisk::confirm_membership() const { remove_marker(unconfirmed_marker); }

void MemberDisk::create_marker(const char* name) const {
  storage::File(path_ / name, O_WRONLY | O_CREAT).sync_all();
  storage::File(path_, O_RDONLY).sync_all();
  storage::File(path_ / "..", O_RDONLY).sync_all();
}

void MemberDisk::remove_marker(const char* name) const {
  if (std::filesystem::remove(path_ / name)) storage::File(path_, O_RDONLY).sync_all();
}

}  // namespace tracksplit
