#include "bench/status_queries.h"

#include <nlohmann/json.hpp>

#include "adapters/links/status_query.h"

namespace tracksplit::bench {
namespace {

using nlohmann::json;

constexpr Duration status_timeout = 2s;

}  // namespace

std::vector<json> query_addresses(const EventLoopOptions& loop_options,
                                  const std::vector<std::string>& addresses, const StatusRequest& request) {
  std::vector<json> statuses(addresses.size());
  size_t pending_count = addresses.size();
  EventLoop loop(loop_options);
  std::vector<std::unique_ptr<StatusQuery>> queries;
  queries.reserve(addresses.size());
  for (size_t index = 0; index < addresses.size(); ++index) {
    queries.push_back(
        query_status(loop, addresses[index], request, status_timeout, [&, index](const StatusResult& result) {
          if (json status = json::parse(result.json.value_or(""), nullptr, false); status.is_object())
            statuses[index] = std::move(status);
          if (--pending_count == 0) loop.stop();
        }));
  }
  if (pending_count != 0) loop.run();
  return statuses;
}

}  // namespace tracksplit::bench
