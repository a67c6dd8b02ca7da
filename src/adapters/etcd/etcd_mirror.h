#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <thread>

#include "adapters/etcd/etcd_metadata.h"

namespace tracksplit {

/// Keeps a copy of the metadata current through an etcd watch, on a thread of its own, so that a standby that
/// takes over need not read it. After any failure it reads everything again. Thread-safe.
class EtcdMirror {
 public:
  /// `endpoints` are members of one cluster.
  explicit EtcdMirror(const std::vector<EtcdEndpoint>& endpoints);
  ~EtcdMirror();
  EtcdMirror(const EtcdMirror&) = delete;
  EtcdMirror& operator=(const EtcdMirror&) = delete;

  /// The mirror connects only while it is enabled, which it is not at first.
  void set_enabled(bool is_enabled);
  /// Returns the contents at or after the transaction that has written `leader_value`. Returns nothing if the
  /// mirror has no copy, or that transaction does not arrive within `timeout`.
  std::optional<StoreContents> wait_for_contents(const std::string& leader_value, Duration timeout);
  /// Returns the leader record if its latest write has arrived within `max_age`.
  std::optional<LeaderRecord> find_recent_leader(Duration max_age);

 private:
  void follow_members();
  void apply_changes(StoreContents changes);

  std::deque<EtcdMetadata> members_;
  std::mutex mutex_;
  std::condition_variable change_;
  bool is_enabled_ = false;
  bool is_stopping_ = false;
  std::map<std::string, std::string> entries_;
  /// The latest ones, or none without a copy. A value is unique, whereas a restored etcd repeats revisions.
  std::deque<LeaderRecord> leader_records_;
  std::chrono::steady_clock::time_point change_time_;
  std::thread thread_;
};

}  // namespace tracksplit
