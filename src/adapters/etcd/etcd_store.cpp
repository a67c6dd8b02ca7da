#include "adapters/etcd/etcd_store.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "adapters/etcd/etcd_client.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr std::string_view key_prefix = "tracksplit/";
/// The first key after all that start with key_prefix.
constexpr std::string_view key_prefix_end = "tracksplit0";
constexpr std::string_view leader_key = "leader";

/// A request that is in flight when etcd's leader fails blocks for seconds, so it is abandoned early. The
/// timeout grows with each failure, so that a slow disk still makes progress.
constexpr Duration min_timeout = 250ms;
constexpr Duration max_timeout = 1s;
constexpr Duration timeout_per_write = 1ms;
constexpr Duration load_timeout = 10s;
/// Keeps a caller that retries at once from spinning while the member is down.
constexpr Duration failure_delay = 20ms;

std::string encode_key(std::string_view key) {
  return absl::Base64Escape(std::string(key_prefix).append(key));
}

/// The gateway omits fields that have their default value.
std::string decode_field(const json& entry, const char* name) {
  std::string bytes;
  absl::Base64Unescape(entry.value(name, ""), &bytes);
  return bytes;
}

StoreContents decode_range(const json& range) {
  StoreContents contents;
  if (!range.contains("kvs")) return contents;
  for (const json& entry : range["kvs"]) {
    std::string key = decode_field(entry, "key").substr(key_prefix.size());
    if (key == leader_key) {
      contents.leader = {std::stoll(entry.at("mod_revision").get<std::string>()),
                         decode_field(entry, "value")};
    } else {
      contents.entries.push_back({std::move(key), decode_field(entry, "value")});
    }
  }
  return contents;
}

json encode_put(std::string_view key, const std::string& value) {
  return {{"request_put", {{"key", encode_key(key)}, {"value", absl::Base64Escape(value)}}}};
}

json encode_transaction(const StoreTransaction& transaction) {
  json writes = json::array({encode_put(leader_key, transaction.leader_value)});
  for (const StoreWrite& write : transaction.writes) {
    writes.push_back(write.value.empty() ? json{{"request_delete_range", {{"key", encode_key(write.key)}}}}
                                         : encode_put(write.key, write.value));
  }
  const json read_leader{{"request_range", {{"key", encode_key(leader_key)}}}};
  writes.push_back(read_leader);
  const json comparison{{"key", encode_key(leader_key)},
                        {"target", "MOD"},
                        {"result", "EQUAL"},
                        {"mod_revision", std::to_string(transaction.expected_revision)}};
  return {{"compare", json::array({comparison})},
          {"success", std::move(writes)},
          {"failure", json::array({read_leader})}};
}

}  // namespace

class EtcdStore::Worker {
 public:
  Worker(Runtime& runtime, const std::string& address, const std::optional<TlsFiles>& tls)
      : runtime_(runtime), client_(address, tls) {}

  /// Runs `operation` on the worker thread, and `on_done` with its result on the runtime's.
  template <class Result, class Operation>
  void submit(Operation operation, std::function<void(std::optional<Result>)> on_done) {
    boost::asio::post(thread_,
                      [this, operation = std::move(operation), on_done = std::move(on_done)]() mutable {
                        std::optional<Result> result;
                        try {
                          result = operation();
                        } catch (const std::exception& error) {
                          spdlog::debug("etcd request failed: {}", error.what());
                          std::this_thread::sleep_for(failure_delay);
                        }
                        runtime_.post([result = std::move(result), on_done = std::move(on_done)]() mutable {
                          on_done(std::move(result));
                        });
                      });
  }

  /// Throws if the request fails.
  json call(const std::string& path, const json& request, Duration extra_timeout) {
    const auto start_time = std::chrono::steady_clock::now();
    std::optional<json> response = client_.call(path, request, timeout_ + extra_timeout);
    const auto elapsed = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time);
    timeout_ = std::clamp(elapsed * 3 / 2, min_timeout, max_timeout);
    if (!response) throw std::runtime_error(client_.get_last_error());
    return std::move(*response);
  }

 private:
  Runtime& runtime_;
  EtcdClient client_;
  Duration timeout_ = min_timeout;
  /// Last, so that it is joined before the members that it uses are destroyed.
  boost::asio::thread_pool thread_{1};
};

EtcdStore::EtcdStore(Runtime& runtime, const std::string& address, const std::optional<TlsFiles>& tls)
    : worker_(std::make_unique<Worker>(runtime, address, tls)) {}

EtcdStore::~EtcdStore() = default;

void EtcdStore::read_leader(LeaderHandler on_done) {
  worker_->submit(
      [&worker = *worker_] {
        return decode_range(worker.call("/v3/kv/range", {{"key", encode_key(leader_key)}}, 0us)).leader;
      },
      std::move(on_done));
}

void EtcdStore::read_contents(ContentsHandler on_done) {
  worker_->submit(
      [&worker = *worker_] {
        const json request{{"key", encode_key("")},
                           {"range_end", absl::Base64Escape(std::string(key_prefix_end))}};
        return decode_range(worker.call("/v3/kv/range", request, load_timeout));
      },
      std::move(on_done));
}

void EtcdStore::commit(StoreTransaction transaction, LeaderHandler on_done) {
  worker_->submit(
      [&worker = *worker_, transaction = std::move(transaction)] {
        const json response = worker.call("/v3/kv/txn", encode_transaction(transaction),
                                          timeout_per_write * std::ssize(transaction.writes));
        return decode_range(response.at("responses").back().at("response_range")).leader;
      },
      std::move(on_done));
}

}  // namespace tracksplit
