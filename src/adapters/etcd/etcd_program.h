#pragma once

#include "adapters/etcd/etcd_member.h"
#include "adapters/etcd/etcd_membership.h"
#include "base/process/child_process.h"

namespace tracksplit {

/// Starts the etcd server of one coordinator, in one of three modes. At most one process runs at a time.
class EtcdProgram {
 public:
  /// Throws if the program is missing or too old. `options` must outlive this object.
  explicit EtcdProgram(const EtcdMemberOptions& options);

  const std::string& get_peer_url() const { return peer_url_; }
  const std::filesystem::path& get_log_path() const { return log_path_; }

  /// As the only voter of a cluster with a new id. `data_directory` is empty.
  void start_new_cluster(const std::filesystem::path& data_directory, uint64_t cluster_token);
  /// As the first of `members`. `data_directory` is empty.
  void start_learner(const std::filesystem::path& data_directory, const std::vector<MemberEntry>& members);
  /// Alone on a new copy of `data_directory` in `copy_directory`. Returns where it serves clients, which is
  /// not where any coordinator or member dials. With `commits_whole_log`, it also applies the entries beyond
  /// the stored commit index.
  EtcdEndpoint start_reader(const std::filesystem::path& data_directory,
                            const std::filesystem::path& copy_directory, bool commits_whole_log);

  bool is_running() { return process_ && process_->is_running(); }
  void stop_process() { process_.reset(); }
  void limit_log_size() const;
  /// After an exit, it has the cause.
  std::string read_last_log_line() const;

 private:
  std::string make_url(const std::string& address) const;
  void start_process(const std::filesystem::path& data_directory, const std::string& client_listen_address,
                     const std::string& peer_listen_address, const std::vector<std::string>& mode_arguments);

  const EtcdMemberOptions& options_;
  const std::string path_;
  const std::filesystem::path log_path_;
  const std::string peer_url_;
  std::optional<ChildProcess> process_;
};

}  // namespace tracksplit
