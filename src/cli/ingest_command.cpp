#include "cli/commands.h"
#include "cli/node_runner.h"
#include "config/default_addresses.h"
#include "ingest/ingest.h"
#include "media_ingest/media_gateway.h"
#include "net/event_loop.h"

namespace tracksplit {
namespace {

struct IngestFlags {
  NodeFlags node;
  std::string client_listen_address = get_loopback_address(default_ports::ingest);
  MediaGatewayOptions gateway;
};

/// Returns what the gateway needs to reach the ingests' client ports, or null for plaintext. It dials their
/// advertised hosts, which the certificates need not hold, so neither context checks the host.
std::shared_ptr<const TlsContext> make_gateway_tls_context(NodeRunner& runner) {
  const EventLoopOptions& loop = runner.get_loop().get_options();
  const SecurityConfig& security = runner.get_config().security;
  if (!loop.client_port_tls) return nullptr;
  if (security.client_certificate.empty()) return loop.tls;
  return std::make_shared<TlsContext>(
      TlsUsage::pinned_client,
      TlsFiles{.certificate = security.client_certificate, .key = security.client_key});
}

/// An ingest, and the gateway through which encoders reach it.
class IngestNode final : public Service {
 public:
  IngestNode(NodeRunner& runner, const IngestOptions& options, MediaGatewayOptions gateway_options)
      : ingest_(runner.get_loop(), runner.get_directory(), options) {
    if (gateway_options.rtmp_listen_address.empty() && gateway_options.srt_listen_address.empty()) return;
    gateway_options.loop.tls = make_gateway_tls_context(runner);
    gateway_options.ingest_address = ingest_.get_client_address();
    gateway_options.max_connection_count = options.max_connection_count;
    gateway_.emplace(std::move(gateway_options));
  }

  void drain(std::function<void()> on_drained) override {
    if (gateway_) gateway_->drain();
    ingest_.drain(std::move(on_drained));
  }

 private:
  Ingest ingest_;
  std::optional<MediaGateway> gateway_;
};

void run_ingest(const IngestFlags& flags) {
  NodeRunner runner(flags.node, Role::ingest);
  IngestOptions options = runner.get_config().ingest;
  options.node = runner.get_node_options();
  options.links = runner.get_config().links;
  options.client_listen_address = flags.client_listen_address;
  IngestNode node(runner, options, flags.gateway);
  runner.run(node);
}

}  // namespace

void add_ingest_command(CLI::App& app) {
  const auto flags = std::make_shared<IngestFlags>();
  CLI::App* command = app.add_subcommand("ingest", "Run an ingest node, which accepts publishers");
  add_node_flags(*command, flags->node);
  command->add_option("--client-listen", flags->client_listen_address, "HOST:PORT for publishers")
      ->capture_default_str();
  command->add_option("--rtmp-listen", flags->gateway.rtmp_listen_address, "HOST:PORT for RTMP encoders");
  command->add_option("--srt-listen", flags->gateway.srt_listen_address, "HOST:PORT (UDP) for SRT encoders");
  command->callback([flags] { run_ingest(*flags); });
}

}  // namespace tracksplit
