#include "base/net/resolver.h"

#include <random>
#include <system_error>
#include <thread>

namespace tracksplit {

void Resolver::resolve_address(const std::string& address, LifetimeToken caller, Handler on_result) {
  if (!handlers_by_address_.contains(address)) {
    // Detached, because getaddrinfo cannot be cancelled and must not delay shutdown.
    std::thread([this, tasks = tasks_, address] {
      Result result;
      try {
        result = resolve_all_addresses(address);
      } catch (const std::system_error& error) {
        result = error.what();
      }
      tasks->post([this, address, result] { finish_lookup(address, result); });
    }).detach();
  }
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
  for (const auto& [caller, handler] : request.mapped()) {
    if (caller.expired()) continue;
    if (auto* addresses = std::get_if<std::vector<SocketAddress>>(&result))
      rotate_addresses(address, *addresses);
    handler(result);
  }
}

}  // namespace tracksplit
