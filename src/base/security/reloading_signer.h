#pragma once

#include <mutex>
#include <thread>

#include "base/security/credentials.h"

namespace tracksplit {

/// Follows the key files of one scope, so that keys are added, replaced and removed without a restart. Its
/// own thread reads them, because tokens are checked on event loops. Thread-safe.
class ReloadingSigner {
 public:
  /// An invalid key is dropped and logged. Throws like Credentials::load_token_signer if no key is valid.
  ReloadingSigner(Credentials credentials, TokenScope scope);

  std::shared_ptr<const TokenSigner> get_signer() const;

 private:
  struct KeyFile {
    TokenKey key;
    std::string version;
  };

  void reload_until_stopped(const std::stop_token& stop);
  void reload_keys();

  const Credentials credentials_;
  const TokenScope scope_;
  std::vector<KeyFile> files_;
  std::vector<std::string> last_errors_;
  mutable std::mutex mutex_;
  std::shared_ptr<const TokenSigner> signer_;
  std::jthread thread_;
};

}  // namespace tracksplit
