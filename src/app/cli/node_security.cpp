#include "app/cli/node_security.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include "adapters/directory/control_link.h"
#include "adapters/links/peer_permissions.h"
#include "base/core/host_port.h"
#include "base/core/program_paths.h"
#include "base/net/socket.h"
#include "base/security/reloading_signer.h"
#include "base/security/sandbox.h"

namespace tracksplit {
namespace {

/// Returns null if the file has none.
std::unique_ptr<X509, decltype(&X509_free)> read_certificate(const std::filesystem::path& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> file(BIO_new_file(path.c_str(), "r"), BIO_free_all);
  return {file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free};
}

}  // namespace

bool is_loopback_address(const std::string& address) {
  const std::string resolved = format_address(resolve_address(address));
  return resolved.starts_with("127.") || resolved.starts_with("[::1]");
}

void require_secure_listeners(const NodeFlags& flags) {
  if (!flags.credentials_directory.empty()) return;
  for (const auto& [flag, address] : flags.listen_addresses) {
    if (is_loopback_address(address)) continue;
    if (!flags.is_insecure) {
      throw std::runtime_error(fmt::format(
          "{} {} is beyond loopback, which needs --credentials (see 'tracksplit credentials') or, on a "
          "network where everyone is trusted, --insecure",
          flag, address));
    }
    spdlog::warn("anyone who can reach this address is trusted: flag={} address={}", flag, address);
  }
}

void require_certified_host(const TlsFiles& files, const std::string& address) {
  const std::string host = split_address(address).host;
  const auto certificate = read_certificate(files.certificate);
  if (certificate && (X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
                      X509_check_host(certificate.get(), host.data(), host.size(), 0, nullptr) == 1)) {
    return;
  }
  throw std::runtime_error(
      fmt::format("the certificate {} is not valid for host {}; issue one with that host in --hosts",
                  files.certificate.string(), host));
}

std::optional<int64_t> find_certificate_expiry(const NodeFlags& flags, const Config& config, Role role) {
  std::vector<std::filesystem::path> paths;
  if (const auto files = find_node_tls_files(flags, role)) paths = {files->authority, files->certificate};
  if (!config.security.client_certificate.empty() && (role == Role::ingest || role == Role::edge))
    paths.emplace_back(config.security.client_certificate);
  std::optional<int64_t> expiry;
  for (const std::filesystem::path& path : paths) {
    const auto certificate = read_certificate(path);
    if (std::tm time{}; certificate && ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time) == 1)
      expiry = std::min<int64_t>(expiry.value_or(INT64_MAX), timegm(&time));
  }
  return expiry;
}

std::optional<TlsFiles> find_node_tls_files(const NodeFlags& flags, Role role) {
  if (flags.credentials_directory.empty()) return std::nullopt;
  const Credentials given(flags.credentials_directory);
  const Credentials own(given.get_directory() / get_credentials_holder(role));
  std::error_code ignored;
  return (std::filesystem::is_directory(own.get_directory(), ignored) ? own : given).get_tls_files();
}

EventLoopOptions make_loop_options(const NodeFlags& flags, const Config& config, Role role) {
  EventLoopOptions options = config.event_loops.at(role);
  const TlsFiles node_files = find_node_tls_files(flags, role).value_or(TlsFiles{});
  // A coordinator carries no media.
  const std::filesystem::path cipher_module =
      role == Role::coordinator ? "" : get_library_path("libtracksplit_aes_gcm.so");
  if (!node_files.certificate.empty())
    options.tls = std::make_shared<TlsContext>(TlsUsage::peer, node_files, 1, cipher_module);
  if (role != Role::ingest && role != Role::edge) return options;
  const SecurityConfig& security = config.security;
  const TlsFiles server_files =
      security.client_certificate.empty()
          ? node_files
          : TlsFiles{.certificate = security.client_certificate, .key = security.client_key};
  if (security.is_client_tls_enabled && !server_files.certificate.empty()) {
    options.client_port_tls = std::make_shared<TlsContext>(TlsUsage::server, server_files,
                                                           options.handshake_thread_count, cipher_module);
  }
  return options;
}

TokenCheck make_token_check(const NodeFlags& flags, const Config& config, Role role) {
  const bool is_protected_edge = role == Role::edge && config.security.requires_playback_tokens;
  if (flags.credentials_directory.empty()) {
    if (is_protected_edge) throw std::runtime_error("security.require_playback_tokens needs --credentials");
    return nullptr;
  }
  const Credentials credentials(flags.credentials_directory);
  // A coordinator may issue tokens of any scope.
  const bool has_foreign_keys =
      role != Role::coordinator &&
      (!credentials.list_key_ids(TokenScope::admin).empty() ||
       (role != Role::ingest && !credentials.list_key_ids(TokenScope::publish).empty()));
  if (has_foreign_keys && !flags.node.listen_address.starts_with("127.")) {
    spdlog::warn("--credentials {} has token keys that this role does not need; use the role's subdirectory",
                 flags.credentials_directory);
  }
  if (role != Role::ingest && !flags.listen_addresses.contains("--admin-listen") && !is_protected_edge)
    return nullptr;
  const TokenScope scope = role == Role::ingest ? TokenScope::publish
                           : is_protected_edge  ? TokenScope::playback
                                                : TokenScope::admin;
  return [signer = std::make_shared<ReloadingSigner>(credentials, scope)](std::string_view channel,
                                                                          std::string_view token) {
    return signer->get_signer()->check_token(
        channel, token, std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  };
}

std::function<TokenVerdict(const SessionScope&, std::string_view)> make_session_token_check(
    const NodeFlags& flags, const Config& config) {
  if (!config.security.requires_playback_tokens) return nullptr;
  return [signer = std::make_shared<ReloadingSigner>(Credentials(flags.credentials_directory),
                                                     TokenScope::playback)](const SessionScope& scope,
                                                                            std::string_view session_token) {
    return signer->get_signer()->check_session_token(
        scope, session_token, std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  };
}

std::function<std::optional<std::string>(std::string_view, std::string_view)> make_token_completion(
    const NodeFlags& flags) {
  if (flags.credentials_directory.empty()) return nullptr;
  return [signer = std::make_shared<ReloadingSigner>(Credentials(flags.credentials_directory),
                                                     TokenScope::publish)](std::string_view channel,
                                                                           std::string_view content) {
    return signer->get_signer()->compute_signature(channel, content);
  };
}

std::function<std::string(std::string_view, std::string_view)> make_token_renewal(const NodeFlags& flags) {
  if (flags.credentials_directory.empty()) return nullptr;
  return [signer = std::make_shared<ReloadingSigner>(Credentials(flags.credentials_directory),
                                                     TokenScope::publish)](std::string_view channel,
                                                                           std::string_view token) {
    return signer->get_signer()->renew_token(channel, token,
                                             floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  };
}

void hide_secrets(const NodeFlags& flags, const Config& config, Role role) {
  // Without credentials, any local process can read a channel through the peer ports.
  if (flags.credentials_directory.empty() || (role != Role::ingest && !is_processor(role))) return;
  if (config.security.requires_sandbox && !is_sandbox_supported()) {
    throw std::runtime_error(
        "this kernel has no Landlock, so stage programs and decoders could read the node's keys; "
        "enable it, or set security.require_sandbox = false");
  }
  std::vector<std::string> paths = flags.hidden_paths;
  paths.insert(paths.end(), {flags.data_directory, flags.credentials_directory, config.security.client_key,
                             config.webhook.secret_file});
  for (const auto& [name, store] : config.stores) {
    const auto* directory = std::get_if<DirectoryStoreConfig>(&store);
    paths.push_back(directory != nullptr ? directory->path : std::get<S3StoreConfig>(store).credentials_file);
  }
  const Credentials parent(std::filesystem::canonical(flags.credentials_directory).parent_path());
  if (std::error_code error; std::filesystem::exists(parent.get_tls_files().key, error))
    paths.push_back(parent.get_directory());
  for (const std::string& path : paths) {
    if (!path.empty()) hide_from_sandboxes(path);
  }
}

}  // namespace tracksplit
