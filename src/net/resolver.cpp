#include "net/resolver.h"

#include <system_error>
#include <thread>

namespace tracksplit {

void Resolver::resolve(const std::string& address, std::weak_ptr<Handler> on_result) {
  if (!handlers_by_address_.contains(address)) {
    // Detached, because getaddrinfo cannot be cancelled and must not delay shutdown.
    std::thread([this, tasks = tasks_, address] {
      Result result;
      try {
        result = resolve_address(address);
      } catch (const std::system_error& error) {
        result = error.what();
      }
      tasks->post([this, address, result] { finish(address, result); });
    }).detach();
  }
  auto& handlers = handlers_by_address_[address];
  std::erase_if(handlers, [](const auto& handler) { return handler.expired(); });
  handlers.push_back(std::move(on_result));
}

void Resolver::finish(const std::string& address, const Result& result) {
  const auto request = handlers_by_address_.extract(address);
  for (const auto& weak_handler : request.mapped()) {
    if (const auto handler = weak_handler.lock()) (*handler)(result);
  }
}

}  // namespace tracksplit
