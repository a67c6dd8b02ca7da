#include "roles/coordinator/metadata/commit_history.h"

#include "roles/coordinator/metadata/stored_value.h"

namespace tracksplit {
namespace {

constexpr std::string_view history_key = "history";
/// A merger that has missed more elections only reports its copies needlessly.
constexpr size_t max_tenure_count = 256;
/// No clock reaches it, and the numbers after it do not overflow.
constexpr uint64_t max_commit_number = uint64_t{1} << 62;

}  // namespace

CommitHistory::CommitHistory(const std::vector<StoreWrite>& stored_entries, ViewVersion stored_version,
                             uint64_t configured_cluster_id, uint64_t tenure_id)
    : record_(read_record(stored_entries)),
      version_(stored_version),
      configured_cluster_id_(configured_cluster_id) {
  if (stored_version.number != 0) record_.last_commits.push_back(stored_version.get_commit());
  if (record_.last_commits.size() > max_tenure_count) {
    record_merge(record_.last_commits.front());
    record_.last_commits.erase(record_.last_commits.begin());
  }
  if (stored_version.tenure_id == 0)
    record_.former_cluster_id = std::exchange(version_.cluster_id, configured_cluster_id);
  version_.tenure_id = tenure_id;
}

CommitHistory::Record CommitHistory::read_record(const std::vector<StoreWrite>& stored_entries) {
  const auto entry = std::ranges::find(stored_entries, history_key, &StoreWrite::key);
  return entry != stored_entries.end() ? decode_value<Record>(*entry) : Record{};
}

bool CommitHistory::accepts_cluster_id(uint64_t cluster_id) const {
  return cluster_id == 0 || cluster_id == version_.cluster_id || cluster_id == configured_cluster_id_ ||
         cluster_id == record_.former_cluster_id;
}

bool CommitHistory::includes_commit(CommitId commit) const {
  return commit.number == 0 || (commit.number > record_.forgotten_number && is_ancestor(commit));
}

bool CommitHistory::is_ancestor(CommitId commit) const {
  const auto includes = [commit](CommitId last) {
    return last.tenure_id == commit.tenure_id && last.number >= commit.number;
  };
  return includes(version_.get_commit()) || std::ranges::any_of(record_.last_commits, includes);
}

bool CommitHistory::has_records_of(CommitId commit) const {
  return commit.number <= record_.merged_number || is_ancestor(commit);
}

ViewVersion CommitHistory::advance_version(Duration unix_time) {
  version_.number = std::max<uint64_t>(std::max(version_.number, record_.merged_number) + 1,
                                       std::max(unix_time, 0us) / 1us);
  return version_;
}

ViewVersion CommitHistory::mark_intent_commit() {
  version_.intent_commit = version_.get_commit();
  return version_;
}

void CommitHistory::record_merge(CommitId commit) {
  record_.merged_number = std::max(record_.merged_number, std::min(commit.number, max_commit_number));
}

void CommitHistory::forget_earlier_tenures() {
  if (!record_.last_commits.empty()) record_.forgotten_number = record_.last_commits.back().number;
}

void CommitHistory::take_writes(std::vector<StoreWrite>& writes) {
  if (record_ == stored_record_) return;
  stored_record_ = record_;
  writes.push_back({std::string(history_key), encode_value(record_)});
}

}  // namespace tracksplit
