#pragma once

#include <filesystem>

namespace tracksplit {

/// The data directories of a coordinator's etcd member. Their content is opaque, apart from one marker file.
/// Every change is durable when its function returns; failures throw std::system_error.
class MemberDisk {
 public:
  explicit MemberDisk(std::filesystem::path parent) : parent_(std::move(parent)) {}

  std::filesystem::path get_current_path() const { return parent_ / "etcd"; }
  /// Holds the previous member's data until the current member has caught up.
  std::filesystem::path get_previous_path() const { return parent_ / "etcd-previous"; }
  /// For a temporary copy of either.
  std::filesystem::path get_copy_path() const { return parent_ / "etcd-copy"; }

  /// Whether the member in `path` had caught up, so that etcd should be able to open it.
  static bool is_voter_directory(const std::filesystem::path& path);
  /// Leaves the data of `kept_path`, the current or previous path, in the previous one, and empties the
  /// current.
  void start_new_directory(const std::filesystem::path& kept_path) const;
  /// Marks the current directory as a voter's, and erases the previous one.
  void confirm_current_directory() const;

 private:
  std::filesystem::path parent_;
};

}  // namespace tracksplit
