#pragma once

#include <filesystem>

#include "adapters/etcd/log_position.h"

namespace tracksplit {

/// The data directory of an etcd member, with the two marker files that the start rule keeps beside etcd's
/// own data. Every change is durable when its function returns; failures throw std::system_error.
class MemberDisk {
 public:
  explicit MemberDisk(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& get_path() const { return path_; }
  void erase() const;

  /// A learner's log has never counted for a quorum, so the position is zero until mark_as_voter().
  LogPosition read_voter_position() const;
  void mark_as_voter() const;

  /// See MemberStatus::is_membership_unconfirmed.
  bool is_membership_unconfirmed() const;
  void mark_membership_unconfirmed() const;
  void confirm_membership() const;

 private:
  void create_marker(const char* name) const;
  void remove_marker(const char* name) const;

  std::filesystem::path path_;
};

}  // namespace tracksplit
