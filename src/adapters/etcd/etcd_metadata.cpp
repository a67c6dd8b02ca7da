#include "adapters/etcd/etcd_metadata.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr std::string_view key_prefix = "tracksplit/";
/// The first key after all that start with key_prefix.
constexpr const char* key_prefix_end = "tracksplit0";
constexpr std::string_view leader_key = "leader";
/// Absent in generation 0: a cluster of version 0.1.0, or an operator's own.
constexpr std::string_view generation_key = "leader/generation";
/// The first key after these two.
constexpr std::string_view leader_range_end = "leader0";
constexpr int64_t revisions_per_generation = int64_t{1} << 40;

// A transaction also writes and reads the leader record.
static_assert(max_transaction_write_count + 2 <= max_etcd_operation_count);

/// About a megabyte.
constexpr size_t page_entry_count = 512;
constexpr Duration page_timeout = 10s;

std::string encode_key(std::string_view key) {
  return absl::Base64Escape(std::string(key_prefix).append(key));
}

/// The gateway omits fields that have their default value.
std::string decode_field(const json& entry, const char* name) {
  std::string bytes;
  absl::Base64Unescape(entry.value(name, ""), &bytes);
  return bytes;
}

void append_range(StoreContents& contents, const json& range) {
  if (!range.contains("kvs")) return;
  for (const json& entry : range["kvs"]) {
    std::string key = decode_field(entry, "key").substr(key_prefix.size());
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
}

LeaderRecord decode_leader(const json& range) {
  StoreContents contents;
  append_range(contents, range);
  return contents.leader;
}

json encode_leader_range() {
  return {{"key", encode_key(leader_key)}, {"range_end", encode_key(leader_range_end)}};
}

json encode_put(std::string_view key, const std::string& value) {
  return {{"request_put", {{"key", encode_key(key)}, {"value", absl::Base64Escape(value)}}}};
}

json encode_equality(std::string_view key, const char* target, const char* field, const std::string& value) {
  return {{"key", encode_key(key)}, {"target", target}, {"result", "EQUAL"}, {field, value}};
}

json encode_revision_check(int64_t revision) {
  const int64_t generation = revision / revisions_per_generation;
  return json::array({encode_equality(leader_key, "MOD", "mod_revision",
                                      std::to_string(revision % revisions_per_generation)),
                      generation == 0 ? encode_equality(generation_key, "MOD", "mod_revision", "0")
                                      : encode_equality(generation_key, "VALUE", "value",
                                                        absl::Base64Escape(std::to_string(generation)))});
}

}  // namespace

void EtcdMetadata::require_compatible_server(Duration timeout) {
  require_supported_etcd(
      "the member", client_.send_request("/v3/maintenance/status", json::object(), timeout).at("version"));
  read_leader(timeout);
  try {
    // etcd counts the operations of both branches, and runs only the empty one.
    const json operations(max_etcd_operation_count, json{{"request_range", encode_leader_range()}});
    send_request("/v3/kv/txn", {{"failure", operations}}, page_timeout);
  } catch (const EtcdError& error) {
    throw EtcdError(fmt::format("etcd needs --max-txn-ops={}: {}", max_etcd_operation_count, error.what()));
  }
}

LeaderRecord EtcdMetadata::read_leader(Duration timeout) {
  return decode_leader(send_request("/v3/kv/range", encode_leader_range(), timeout));
}

StoreContents EtcdMetadata::read_contents() {
  StoreContents contents;
  json request{{"key", encode_key("")},
               {"range_end", absl::Base64Escape(key_prefix_end)},
               {"limit", page_entry_count}};
  while (true) {
    const json page = send_request("/v3/kv/range", request, page_timeout);
    append_range(contents, page);
    if (!page.value("more", false)) return contents;
    request.emplace("revision", page.at("header").at("revision"));
    request["key"] = absl::Base64Escape(decode_field(page.at("kvs").back(), "key") + '\0');
  }
}

LeaderRecord EtcdMetadata::commit_transaction(const StoreTransaction& transaction, Duration timeout) {
  json operations = json::array({encode_put(leader_key, transaction.leader_value)});
  for (const StoreWrite& write : transaction.writes) {
    operations.push_back(write.value.empty()
                             ? json{{"request_delete_range", {{"key", encode_key(write.key)}}}}
                             : encode_put(write.key, write.value));
  }
  const json leader_read{{"request_range", encode_leader_range()}};
  operations.push_back(leader_read);
  const json response = send_request("/v3/kv/txn",
                                     {{"compare", encode_revision_check(transaction.expected_revision)},
                                      {"success", std::move(operations)},
                                      {"failure", json::array({leader_read})}},
                                     timeout);
  return decode_leader(response.at("responses").back().at("response_range"));
}

void EtcdMetadata::restore_contents(const StoreContents& contents) {
  json operations;
  const auto write_page = [&] {
    send_request("/v3/kv/txn", {{"success", std::exchange(operations, json())}}, page_timeout);
  };
  for (const StoreWrite& entry : contents.entries) {
    operations.push_back(encode_put(entry.key, entry.value));
    if (operations.size() == page_entry_count) write_page();
  }
  operations.push_back(encode_put(leader_key, ""));
  operations.push_back(
      encode_put(generation_key, std::to_string(contents.leader.revision / revisions_per_generation + 1)));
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
