#include "base/security/reloading_signer.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace tracksplit {
namespace {

constexpr Duration reload_interval = 1s;

struct KeySet {
  std::vector<TokenKey> keys;
  std::vector<std::string> errors;
};

/// An invalid file must neither keep its previous secret valid, nor block the changes of other files.
KeySet load_valid_keys(const Credentials& credentials, TokenScope scope) {
  KeySet result;
  const auto record_error = [&](const auto& operation) {
    try {
      operation();
    } catch (const std::exception& error) {
      result.errors.emplace_back(error.what());
    }
  };
  std::vector<std::string> key_ids;
  record_error([&] { key_ids = credentials.list_accepted_key_ids(scope); });
  for (const std::string& id : key_ids)
    record_error([&] { result.keys.push_back(credentials.load_token_key(id)); });
  if (result.keys.empty()) result.errors.emplace_back("no valid key is left");
  return result;
}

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
  std::vector<std::string> last_errors;
  while (!stopped.wait_for(sleep_lock, stop, reload_interval, [&] { return stop.stop_requested(); })) {
    auto [keys, errors] = load_valid_keys(credentials_, scope_);
    auto signer = std::make_shared<const TokenSigner>(scope_, std::move(keys));
    {
      const std::scoped_lock lock(mutex_);
      signer_ = std::move(signer);
    }
    if (std::exchange(last_errors, errors) == errors) continue;
    for (const std::string& error : errors) spdlog::warn("refusing the tokens of a key: cause={:?}", error);
  }
}

}  // namespace tracksplit
