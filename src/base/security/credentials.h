#pragma once

#include <vector>

#include "base/net/tls.h"
#include "base/security/access_token.h"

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
  /// etcd has its own certificate authority, because it accepts every certificate that its authority has
  /// signed. Only coordinators have these files.
  TlsFiles get_etcd_tls_files() const {
    return {directory_ / "etcd-ca.crt", directory_ / "etcd.crt", directory_ / "etcd.key"};
  }

  std::shared_ptr<TlsContext> make_tls_context(TlsUsage usage) const {
    return std::make_shared<TlsContext>(usage, get_tls_files());
  }
  /// Loads the keys of `scope`, or only the one with `key_id`. Throws if there is none, or one is invalid.
  TokenSigner load_token_signer(TokenScope scope, const std::string& key_id = "") const;
  /// The names, without ".key", of the files with keys that were made for `scope`. The main key is first.
  std::vector<std::string> list_key_ids(TokenScope scope) const;
  /// Like list_key_ids, for all keys whose tokens `scope` accepts.
  std::vector<std::string> list_accepted_key_ids(TokenScope scope) const;
  /// The secret is the file's first line. Throws if the file is unreadable or the secret is unsafe.
  TokenKey load_token_key(const std::string& key_id) const;

 private:
  std::filesystem::path directory_;
};

struct CredentialsRequest {
  /// Holds the authority's certificate and key and the token keys, which are created if they are missing.
  std::filesystem::path authority_directory;
  /// Receives the operator's credentials, and for each role a subdirectory with only what that role needs. It
  /// must not hold credentials yet.
  std::filesystem::path output_directory;
  /// The host names and IP addresses that the certificate is valid for, besides loopback.
  std::vector<std::string> hosts;
  std::chrono::days validity{825};
  /// Also gives coordinators keys of their own, with which the admin API issues publish and playback tokens.
  bool has_api_keys = false;
};

/// Never replaces a file. Throws std::exception with the cause.
void create_credentials(const CredentialsRequest& request);

}  // namespace tracksplit
