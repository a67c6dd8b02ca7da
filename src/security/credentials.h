#pragma once

#include <vector>

#include "net/tls.h"
#include "security/access_token.h"

namespace tracksplit {

/// The directory that a node receives as --credentials.
class Credentials {
 public:
  explicit Credentials(const std::filesystem::path& directory)
      : directory_(std::filesystem::absolute(directory)) {}

  const std::filesystem::path& get_directory() const { return directory_; }
  TlsFiles get_tls_files() const {
    return {directory_ / "ca.crt", directory_ / "node.crt", directory_ / "node.key"};
  }
  std::filesystem::path get_token_key_path() const { return directory_ / "token.key"; }
  std::shared_ptr<TlsContext> make_tls_context(TlsUsage usage) const {
    return std::make_shared<TlsContext>(usage, get_tls_files());
  }
  /// Throws if the key is missing or too short.
  TokenSigner load_token_signer() const;

 private:
  std::filesystem::path directory_;
};

struct CredentialsRequest {
  /// Holds the authority's certificate and key and the token key, which are created if they are missing.
  std::filesystem::path authority_directory;
  /// Receives what a node needs, which excludes the authority's key. It must not hold credentials yet.
  std::filesystem::path output_directory;
  /// The host names and IP addresses that the certificate is valid for, besides loopback.
  std::vector<std::string> hosts;
  std::chrono::days validity{825};
};

/// Never replaces a file. Throws std::exception with the cause.
void create_credentials(const CredentialsRequest& request);

}  // namespace tracksplit
