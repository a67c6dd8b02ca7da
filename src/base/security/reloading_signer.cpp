#include "base/security/reloading_signer.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace tracksplit {
namespace {

constexpr Duration reload_interval = 1s;

}  // namespace

ReloadingSigner::ReloadingSigner(Credentials credentials, TokenScope scope)
    : credentials_(std::move(credentials)),
      scope_(scope),
      signer_(std::make_shared<TokenSigner>(credentials_.load_token_signer(scope))),
      thread_([this](const std::stop_token& stop) { reload_until_stopped(stop); }) {}

std::shared_ptr<const TokenSigner> ReloadingSigner::get_signer() const {
  const std::scoped_lock lock(mutex_);
  return signer_;
}

void ReloadingSigner::reload_until_stopped(const std::stop_token& stop) {
  std::mutex sleep_mutex;
  std::unique_lock sleep_lock(sleep_mutex);
  std::condition_variable_any stopped;
  std::string last_error;
  while (!stopped.wait_for(sleep_lock, stop, reload_interval, [&] { return stop.stop_requested(); })) {
    try {
      auto signer = std::make_shared<TokenSigner>(credentials_.load_token_signer(scope_));
      last_error.clear();
      const std::scoped_lock lock(mutex_);
      signer_ = std::move(signer);
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::warn("kept the previous token keys: cause={:?}", last_error);
    }
  }
}

}  // namespace tracksplit
