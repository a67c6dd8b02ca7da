// Measures the CPU time of TLS handshakes and records in memory.
// journal/tls-handshakes.md and journal/tls-records.md have the results.

#include <spdlog/fmt/fmt.h>

#include <CLI/CLI.hpp>

#include "base/net/tls.h"
#include "base/security/credentials.h"

namespace tracksplit {
namespace {

/// Adds the CPU time of `task` to `total_us`.
template <class Task>
void measure_task(double& total_us, const Task& task) {
  const auto read_cpu_us = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
  };
  const double start_us = read_cpu_us();
  task();
  total_us += read_cpu_us() - start_us;
}

struct SessionPair {
  SessionPair(const TlsContext& client_context, const TlsContext& server_context, int port) {
    measure_task(client_us, [&] { client.emplace(client_context, fmt::format("localhost:{}", port)); });
    measure_task(server_us, [&] { server.emplace(server_context, ""); });
    while (!client->get_output().empty()) {
      measure_task(server_us, [&] { server->decrypt(client->get_output().take_all(), plaintext); });
      measure_task(client_us, [&] { client->decrypt(server->get_output().take_all(), plaintext); });
    }
  }

  std::optional<TlsSession> client;
  std::optional<TlsSession> server;
  double client_us = 0;
  double server_us = 0;
  static inline std::vector<uint8_t> plaintext = std::vector<uint8_t>(256 * 1024);
};

void measure_handshakes(const char* name, const TlsContext& client, const TlsContext& server) {
  constexpr int handshake_count = 500;
  // The second pass finds the sessions of the first.
  for (const char* pass : {"first", "repeated"}) {
    double client_us = 0;
    double server_us = 0;
    for (int port = 1; port <= handshake_count; ++port) {
      SessionPair pair(client, server, port);
      measure_task(pair.client_us, [&] { pair.client.reset(); });
      measure_task(pair.server_us, [&] { pair.server.reset(); });
      client_us += pair.client_us;
      server_us += pair.server_us;
    }
    fmt::print("{} handshake, {}: server_us={:.0f} client_us={:.0f}\n", name, pass,
               server_us / handshake_count, client_us / handshake_count);
  }
}

void measure_records(const TlsContext& context, size_t message_size) {
  constexpr int message_count = 20'000;
  SessionPair pair(context, context, 1);
  const Bytes payload = Bytes::copy_from(std::string(message_size, 'x'));
  ByteQueue queue;
  double total_us = 0;
  measure_task(total_us, [&] {
    for (int count = 0; count < message_count; ++count) {
      queue.append("a header", 8);
      queue.append(payload);
      pair.client->encrypt(queue, SIZE_MAX);
      for (const Bytes& slice : pair.client->get_output().get_slices())
        pair.server->decrypt(slice, SessionPair::plaintext);
      pair.client->get_output().consume(pair.client->get_output().size());
    }
  });
  fmt::print("encrypt and decrypt: message_size={} time_us={:.2f}\n", message_size, total_us / message_count);
}

}  // namespace
}  // namespace tracksplit

int main(int argument_count, char** arguments) {
  using namespace tracksplit;
  std::string credentials_directory;
  std::string cipher_module;
  CLI::App app("Measures the CPU time of TLS");
  app.add_option("--credentials", credentials_directory, "The output of 'tracksplit credentials'")
      ->required();
  app.add_option("--cipher-module", cipher_module, "The path of libtracksplit_aes_gcm.so");
  CLI11_PARSE(app, argument_count, arguments);
  const auto create_context = [&](TlsUsage usage) {
    return TlsContext(usage, Credentials(credentials_directory).get_tls_files(), 1, cipher_module);
  };
  measure_handshakes("peer", create_context(TlsUsage::peer), create_context(TlsUsage::peer));
  measure_handshakes("viewer", create_context(TlsUsage::client), create_context(TlsUsage::server));
  for (const size_t size : {200, 10'000, 100'000}) measure_records(create_context(TlsUsage::peer), size);
}
