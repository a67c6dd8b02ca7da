#pragma once

// TLS and tokens for the commands that are not nodes.

#include <CLI/CLI.hpp>

#include "base/net/event_loop.h"
#include "base/security/credentials.h"

namespace tracksplit {

/// For a command that connects to client ports. `options` must outlive the parsing of `command`.
inline void add_client_tls_flags(CLI::App& command, EventLoopOptions& options) {
  const auto enable_tls = [&command, &options](const std::string& authority_path) {
    // The parser also applies the environment to the commands that were not selected.
    if (!command.parsed()) return;
    options.tls = std::make_shared<TlsContext>(TlsUsage::client, TlsFiles{.authority = authority_path});
  };
  command.add_flag_callback(
      "--tls", [=] { enable_tls(""); }, "Use TLS, and trust the system's certificate authorities");
  command
      .add_option_function<std::string>("--ca-file", enable_tls,
                                        "Use TLS, and trust this certificate authority")
      ->envname("TRACKSPLIT_CA_FILE");
}

/// Drops the line ending that a token keeps when it is read from a file.
inline std::string trim_line_ending(const std::string& text) {
  return text.substr(0, text.find_last_not_of(" \r\n") + 1);
}

inline void add_token_option(CLI::App& command, std::string& token, const std::string& description) {
  command.add_option("--token", token, description)
      ->envname("TRACKSPLIT_TOKEN")
      ->transform([](const std::string& text) { return trim_line_ending(text); });
}

/// For a command that connects to peer ports.
inline void add_peer_tls_flags(CLI::App& command, EventLoopOptions& options) {
  const auto enable_tls = [&command, &options](const std::string& directory) {
    if (command.parsed()) options.tls = Credentials(directory).make_tls_context(TlsUsage::peer);
  };
  command
      .add_option_function<std::string>("--credentials", enable_tls,
                                        "The operator's credentials, for a cluster that uses them")
      ->envname("TRACKSPLIT_CREDENTIALS");
}

/// A TLS port closes a plaintext connection without an answer, so that `error_message` should name `flag`.
inline std::string add_tls_hint(const std::string& error_message, const EventLoopOptions& options,
                                const std::string& flag) {
  if (options.tls || error_message.find("closed by the peer") == std::string::npos) return error_message;
  return error_message + "; a cluster with credentials needs " + flag;
}

}  // namespace tracksplit
