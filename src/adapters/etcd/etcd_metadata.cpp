#include "adapters/etcd/etcd_metadata.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

namespace tracksplit {
namespace {

using nlohmann::json;

/// In an operator's etcd: the addresses of the coordinators that use the namespace.
constexpr std::string_view owner_key = "owner";
constexpr std::string_view leader_key = "leader";
/// Absent in generation 0: a cluster of version 0.1.0, or an operator's own.
constexpr std::string_view generation_key = "leader/generation";
/// The first key after these two.
constexpr std::string_view leader_range_end = "leader0";
constexpr int64_t revisions_per_generation = int64_t{1} << 40;

// A transaction also writes and reads the leader record.
static_assert(max_transaction_write_count + 2 <= max_etcd_operation_count);

constexpr size_t max_restore_entry_count = 512;
/// etcd visits every key of a range for each page, so pages have as many entries as fit into this size.
constexpr size_t page_size = size_t{1} << 20;
constexpr size_t min_page_entry_count = 16;
constexpr size_t max_page_entry_count = 16'384;
constexpr Duration page_timeout = 10s;

std::string encode_key(const std::string& prefix, std::string_view key) {
  return absl::Base64Escape(std::string(prefix).append(key));
}

/// The gateway omits fields that have their default value.
std::string decode_field(const json& entry, const char* name) {
  std::string bytes;
  absl::Base64Unescape(entry.value(name, ""), &bytes);
  return bytes;
}

void append_entry(const std::string& prefix, StoreContents& contents, const json& entry) {
  std::string key = decode_field(entry, "key").substr(prefix.size());
  std::string value = decode_field(entry, "value");
  if (key == leader_key) {
    contents.leader.revision += std::stoll(entry.at("mod_revision").get<std::string>());
    contents.leader.value = std::move(value);
  } else if (key == generation_key) {
    contents.leader.revision += std::stoll(value) * revisions_per_generation;
  } else {
    contents.entries.push_back({std::move(key), std::move(value)});
  }
}

void append_range(const std::string& prefix, StoreContents& contents, const json& range) {
  if (!range.contains("kvs")) return;
  for (const json& entry : range["kvs"]) append_entry(prefix, contents, entry);
}

/// Returns the limit for the page that follows `entries`. It grows gradually, because a small page says
/// little.
size_t compute_page_entry_count(const json& entries) {
  size_t size = 1;
  for (const json& entry : entries) size += entry.value("key", "").size() + entry.value("value", "").size();
  return std::clamp(std::min(page_size * entries.size() / size, 8 * entries.size()), min_page_entry_count,
                    max_page_entry_count);
}

LeaderRecord decode_leader(const std::string& prefix, const json& range) {
  StoreContents contents;
  append_range(prefix, contents, range);
  return contents.leader;
}

json encode_leader_range(const std::string& prefix) {
  return {{"key", encode_key(prefix, leader_key)}, {"range_end", encode_key(prefix, leader_range_end)}};
}

json encode_put(const std::string& prefix, std::string_view key, const std::string& value) {
  return {{"request_put", {{"key", encode_key(prefix, key)}, {"value", absl::Base64Escape(value)}}}};
}

json encode_equality(const std::string& prefix, std::string_view key, const char* target, const char* field,
                     const std::string& value) {
  return {{"key", encode_key(prefix, key)}, {"target", target}, {"result", "EQUAL"}, {field, value}};
}

json encode_leader_check(const std::string& prefix, const StoreTransaction& transaction) {
  const int64_t revision = transaction.expected_revision;
  const int64_t generation = revision / revisions_per_generation;
  return json::array({transaction.expected_value.empty()
                          ? encode_equality(prefix, leader_key, "MOD", "mod_revision",
                                            std::to_string(revision % revisions_per_generation))
                          : encode_equality(prefix, leader_key, "VALUE", "value",
                                            absl::Base64Escape(transaction.expected_value)),
                      generation == 0 ? encode_equality(prefix, generation_key, "MOD", "mod_revision", "0")
                                      : encode_equality(prefix, generation_key, "VALUE", "value",
                                                        absl::Base64Escape(std::to_string(generation)))});
}

}  // namespace

bool is_of_first_generation(const LeaderRecord& leader) {
  return leader.revision > 0 && leader.revision < revisions_per_generation;
}

void EtcdMetadata::require_compatible_server(Duration timeout) {
  require_supported_etcd(
      "the member", client_.send_request("/v3/maintenance/status", json::object(), timeout).at("version"));
  read_leader(timeout);
  try {
    // etcd counts the operations of both branches, and runs only the empty one.
    const json operations(max_etcd_operation_count, json{{"request_range", encode_leader_range(prefix_)}});
    send_request("/v3/kv/txn", {{"failure", operations}}, page_timeout);
  } catch (const EtcdError& error) {
    throw EtcdError(fmt::format("etcd needs --max-txn-ops={}: {}", max_etcd_operation_count, error.what()));
  }
}

void EtcdMetadata::claim_namespace(const std::vector<std::string>& coordinator_addresses, Duration timeout) {
  const json range = send_request("/v3/kv/range", {{"key", encode_key(prefix_, owner_key)}}, timeout);
  std::string revision = "0";
  if (range.contains("kvs")) {
    const json& entry = range["kvs"].at(0);
    const std::vector<std::string> owners = json::parse(decode_field(entry, "value"));
    if (owners == coordinator_addresses) return;
    if (!owners.empty() && std::ranges::find_first_of(owners, coordinator_addresses) == owners.end()) {
      throw EtcdError(
          fmt::format("the keys under {0} belong to the cluster with coordinators={1}; choose another "
                      "--etcd-namespace, or delete the key {0}{2} if that cluster has moved here",
                      prefix_, fmt::join(owners, ","), owner_key));
    }
    revision = entry.at("mod_revision");
  }
  const json transaction{
      {"compare", json::array({encode_equality(prefix_, owner_key, "MOD", "mod_revision", revision)})},
      {"success", json::array({encode_put(prefix_, owner_key, json(coordinator_addresses).dump())})}};
  if (!send_request("/v3/kv/txn", transaction, timeout).value("succeeded", false))
    throw EtcdError("another coordinator has claimed the namespace at the same time");
}

LeaderRecord EtcdMetadata::read_leader(Duration timeout) {
  return decode_leader(prefix_, send_request("/v3/kv/range", encode_leader_range(prefix_), timeout));
}

StoreContents EtcdMetadata::read_contents() {
  StoreContents contents;
  const std::string namespace_end = prefix_ + '\xff';
  std::string first_key = prefix_;
  std::string range_end = namespace_end;
  json request{{"limit", min_page_entry_count}};
  while (true) {
    request["key"] = absl::Base64Escape(first_key);
    request["range_end"] = absl::Base64Escape(range_end);
    const json page = send_request("/v3/kv/range", request, page_timeout);
    append_range(prefix_, contents, page);
    request.emplace("revision", page.at("header").at("revision"));
    if (page.value("more", false)) {
      // Only the keys of one kind, such as "block/", have values of a similar size.
      first_key = decode_field(page.at("kvs").back(), "key") + '\0';
      const size_t separator = first_key.find('/', prefix_.size());
      range_end = separator == std::string::npos ? first_key + '\0' : first_key.substr(0, separator) + '0';
      request["limit"] = compute_page_entry_count(page.at("kvs"));
    } else if (range_end != namespace_end) {
      first_key = std::exchange(range_end, namespace_end);
      request["limit"] = min_page_entry_count;
    } else {
      return contents;
    }
  }
}

void EtcdMetadata::follow_contents(const std::function<void(StoreContents)>& on_change) {
  if (read_leader(page_timeout).revision == 0) throw EtcdError("the namespace has no leader record yet");
  StoreContents contents = read_contents();
  const int64_t revision = contents.leader.revision % revisions_per_generation;
  const int64_t generation_start = contents.leader.revision - revision;
  on_change(std::move(contents));
  const json request{{"create_request",
                      {{"key", absl::Base64Escape(prefix_)},
                       {"range_end", absl::Base64Escape(prefix_ + '\xff')},
                       {"start_revision", revision + 1}}}};
  // Every transaction writes the leader record, and the leader renews it several times a second.
  client_.follow_stream("/v3/watch", request, page_timeout, [&](const json& message) {
    const json& result = message.at("result");
    if (result.value("canceled", false)) throw EtcdError(result.dump());
    if (!result.contains("events")) return;
    // A message has whole transactions.
    const json& events = result["events"];
    StoreContents changes;
    for (auto event = events.begin(); event != events.end(); ++event) {
      append_entry(prefix_, changes, event->at("kv"));
      const auto next = std::next(event);
      if (next != events.end() && next->at("kv").at("mod_revision") == event->at("kv").at("mod_revision"))
        continue;
      if (changes.leader.revision == 0 || changes.leader.revision >= revisions_per_generation)
        throw EtcdError("no coordinator has made this change");
      changes.leader.revision += generation_start;
      on_change(std::exchange(changes, {}));
    }
  });
}

LeaderRecord EtcdMetadata::commit_transaction(const StoreTransaction& transaction, Duration timeout) {
  json operations = json::array({encode_put(prefix_, leader_key, transaction.leader_value)});
  for (const StoreWrite& write : transaction.writes) {
    operations.push_back(write.value.empty()
                             ? json{{"request_delete_range", {{"key", encode_key(prefix_, write.key)}}}}
                             : encode_put(prefix_, write.key, write.value));
  }
  const json leader_read{{"request_range", encode_leader_range(prefix_)}};
  operations.push_back(leader_read);
  const json response = send_request("/v3/kv/txn",
                                     {{"compare", encode_leader_check(prefix_, transaction)},
                                      {"success", std::move(operations)},
                                      {"failure", json::array({leader_read})}},
                                     timeout);
  return decode_leader(prefix_, response.at("responses").back().at("response_range"));
}

void EtcdMetadata::restore_contents(const StoreContents& contents) {
  json operations;
  const auto write_page = [&] {
    send_request("/v3/kv/txn", {{"success", std::exchange(operations, json())}}, page_timeout);
  };
  size_t size = 0;
  for (const StoreWrite& entry : contents.entries) {
    const bool is_full =
        operations.size() == max_restore_entry_count || size + entry.value.size() > max_batch_size;
    if (is_full && !operations.empty()) {
      write_page();
      size = 0;
    }
    operations.push_back(encode_put(prefix_, entry.key, entry.value));
    size += entry.value.size();
  }
  operations.push_back(encode_put(prefix_, leader_key, ""));
  operations.push_back(encode_put(prefix_, generation_key,
                                  std::to_string(contents.leader.revision / revisions_per_generation + 1)));
  write_page();
}

// 1. A Raft member stores its commit index only together with a later entry, so this appends one.
// 2. That entry carries its leader's commit index, which covers the previous write if that leader committed
// it.
// 3. A new leader may not have. So the term must be the same before the previous write and after this one.
void EtcdMetadata::sync_commit_index(Duration timeout) {
  std::string first_term;
  do {
    first_term = previous_term_;
    send_request("/v3/kv/put", {{"key", absl::Base64Escape("sync")}}, timeout);
  } while (last_term_ != first_term);
}

bool EtcdMetadata::clear_space_alarm(Duration timeout) {
  const json status = client_.send_request("/v3/maintenance/status", json::object(), timeout);
  if (status.value("errors", json()).dump().find("NOSPACE") == std::string::npos) {
    defragmentation_time_.reset();
    return false;
  }
  json alarms = client_.send_request("/v3/maintenance/alarm", {{"action", "GET"}}, timeout)
                    .value("alarms", json::array());
  const auto is_own_alarm = [&](const json& alarm) {
    return alarm.value("memberID", "") == status.at("header").at("member_id").get<std::string>();
  };
  const bool must_shrink = !defragmentation_time_ || std::any_of(alarms.begin(), alarms.end(), is_own_alarm);
  if (must_shrink) {
    try {
      client_.send_request("/v3/kv/compaction",
                           {{"revision", status.at("header").at("revision")}, {"physical", true}},
                           page_timeout);
    } catch (const EtcdError&) {
      // Another member has compacted to this revision. After any other failure, the alarm returns.
    }
    client_.send_request("/v3/maintenance/defragment", json::object(), page_timeout);
    defragmentation_time_ = std::chrono::steady_clock::now();
  }
  const bool is_overdue = std::chrono::steady_clock::now() - *defragmentation_time_ >= 2 * page_timeout;
  for (json& alarm : alarms) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.at("alarm") == "NOSPACE" && (is_own_alarm(alarm) || is_overdue))
      client_.send_request("/v3/maintenance/alarm", alarm, timeout);
  }
  return must_shrink;
}

bool EtcdMetadata::has_quorum(Duration timeout) {
  try {
    return read_leader(timeout).revision != 0;
  } catch (const EtcdError&) {
    return false;
  }
}

json EtcdMetadata::send_request(const std::string& path, const json& request, Duration timeout) {
  json response = client_.send_request(path, request, timeout);
  previous_term_ = std::exchange(last_term_, response.at("header").at("raft_term").get<std::string>());
  return response;
}

}  // namespace tracksplit
