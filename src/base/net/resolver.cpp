#include "base/net/resolver.h"

#include <random>
#include <system_error>

#include "base/core/helper_thread.h"
#include "base/net/monotonic_clock.h"

namespace tracksplit {
namespace {

/// No prefetch starts while this many lookups are in progress.
constexpr size_t max_prefetch_count = 16;
/// Twice the number of nodes that a cluster can have.
constexpr size_t max_last_result_count = 20'000;

}  // namespace

void Resolver::start_lookup(const std::string& address) {
  if (handlers_by_address_.contains(address)) return;
  // Detached, because getaddrinfo cannot be cancelled and must not delay shutdown.
  start_helper_thread([this, tasks = tasks_, address] {
    Result result;
    try {
      result = resolve_all_addresses(address);
    } catch (const std::system_error& error) {
      result = error.what();
    }
    tasks->post([this, address, result] { finish_lookup(address, result); });
  }).detach();
  handlers_by_address_.try_emplace(address);
}

void Resolver::prefetch_address(const std::string& address) {
  queued_prefetches_.insert(address);
  start_prefetches();
}

void Resolver::start_prefetches() {
  while (!queued_prefetches_.empty() && handlers_by_address_.size() < max_prefetch_count)
    start_lookup(queued_prefetches_.extract(queued_prefetches_.begin()).value());
}

std::vector<SocketAddress> Resolver::find_last_result(const std::string& address) {
  const auto found = last_results_.find(address);
  if (found == last_results_.end()) return {};
  std::vector<SocketAddress> addresses = found->second.addresses;
  rotate_addresses(address, addresses);
  return addresses;
}

std::optional<Duration> Resolver::find_last_result_age(const std::string& address) const {
  const auto found = last_results_.find(address);
  return found == last_results_.end() ? std::nullopt
                                      : std::optional(read_monotonic_clock() - found->second.time);
}

void Resolver::resolve_address(const std::string& address, LifetimeToken caller, Handler on_result) {
  start_lookup(address);
  auto& handlers = handlers_by_address_[address];
  std::erase_if(handlers, [](const auto& handler) { return handler.first.expired(); });
  handlers.emplace_back(std::move(caller), std::move(on_result));
}

void Resolver::rotate_addresses(const std::string& name, std::vector<SocketAddress>& addresses) {
  // The other family stays last: a server usually listens on only one.
  const auto end = std::ranges::find_if(addresses, [&](const SocketAddress& address) {
    return address.storage.ss_family != addresses.front().storage.ss_family;
  });
  const size_t count = end - addresses.begin();
  if (count == 1) return;
  // A name server's own rotation could cancel this one.
  std::ranges::sort(addresses.begin(), end, {}, format_address);
  const auto [entry, is_new] = next_start_indexes_.try_emplace(name);
  if (is_new) entry->second = std::random_device()();
  std::rotate(addresses.begin(), addresses.begin() + entry->second++ % count, end);
}

void Resolver::finish_lookup(const std::string& address, Result result) {
  const auto request = handlers_by_address_.extract(address);
  if (const auto* addresses = std::get_if<std::vector<SocketAddress>>(&result)) {
    if (last_results_.size() >= max_last_result_count) last_results_.erase(last_results_.begin());
    last_results_[address] = {*addresses, read_monotonic_clock()};
  }
  start_prefetches();
  for (const auto& [caller, handler] : request.mapped()) {
    if (caller.expired()) continue;
    if (auto* addresses = std::get_if<std::vector<SocketAddress>>(&result))
      rotate_addresses(address, *addresses);
    handler(result);
  }
}

}  // namespace tracksplit
