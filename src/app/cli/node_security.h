#pragma once

#include "app/cli/node_runner.h"
#include "base/security/access_token.h"

namespace tracksplit {

bool is_loopback_address(const std::string& address);

/// Throws if a listener is beyond loopback and `flags` have neither credentials nor --insecure.
void require_secure_listeners(const NodeFlags& flags);

/// Throws unless the node's certificate in `files` is valid for the host of `address`, which is HOST:PORT.
void require_certified_host(const TlsFiles& files, const std::string& address);

/// Returns nothing without credentials. Given the operator's directory, a node still uses its role's
/// certificate.
std::optional<TlsFiles> find_node_tls_files(const NodeFlags& flags, Role role);

/// Returns the options of `role` in `config`, with the TLS contexts that `flags` and `config` call for.
EventLoopOptions make_loop_options(const NodeFlags& flags, const Config& config, Role role);

/// Returns the check of the tokens that `role` requires, or null if it requires none.
TokenCheck make_token_check(const NodeFlags& flags, const Config& config, Role role);

/// Returns TokenSigner::check_session_token for an edge, or null if it requires no tokens.
std::function<TokenVerdict(const SessionScope&, std::string_view)> make_session_token_check(
    const NodeFlags& flags, const Config& config);

/// Returns TokenSigner::compute_signature for publish tokens, or null without credentials.
std::function<std::optional<std::string>(std::string_view channel, std::string_view content)>
make_token_completion(const NodeFlags& flags);

/// Returns TokenSigner::renew_token for publish tokens, or null without credentials.
std::function<std::string(std::string_view channel, std::string_view token)> make_token_renewal(
    const NodeFlags& flags);

/// If the node has credentials, hides its keys and data from the programs that it starts, or throws.
void hide_secrets(const NodeFlags& flags, const Config& config, Role role);

/// Returns when the first of the certificates that this node uses expires, in seconds since the Unix epoch.
std::optional<int64_t> find_certificate_expiry(const NodeFlags& flags, const Config& config, Role role);

}  // namespace tracksplit
