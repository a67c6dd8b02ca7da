#include <fmt/format.h>

#include "adapters/status/status_document.h"
#include "app/cli/commands.h"
#include "app/cli/node_group.h"
#include "app/cli/node_security.h"
#include "app/cli/other_ingest_list.h"
#include "app/config/default_addresses.h"
#include "base/core/host_port.h"
#include "base/core/usable_cores.h"
#include "base/net/event_loop.h"
#include "base/net/socket.h"
#include "media/gateway/media_gateway.h"
#include "media/gateway/rtmp_connection.h"
#include "media/gateway/srt_access.h"
#include "media/whip/whip_server.h"
#include "roles/coordinator/pipelines/request_expansion.h"
#include "roles/ingest/ingest.h"

namespace tracksplit {
namespace {

struct IngestFlags {
  NodeFlags node;
  std::string client_listen_address = get_loopback_address(default_ports::ingest);
  /// The rest of the machine is for the ingest itself.
  MediaGatewayOptions gateway{.conversion_cores = 0.75 * get_usable_cores()};
  WhipOptions whip;
  std::string srt_passphrase_path;
  bool allows_unencrypted_encoders = false;
  uint32_t loop_count = 1;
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

/// Tokens and unblurred video must not cross a network in clear text, unless the operator allows it.
bool requires_encryption(const IngestFlags& flags, const std::string& address) {
  return !flags.node.credentials_directory.empty() && !flags.allows_unencrypted_encoders &&
         !address.empty() && !is_loopback_address(address);
}

std::shared_ptr<const TlsContext> make_encoder_tls_context(NodeRunner& runner) {
  const SecurityConfig& security = runner.get_config().security;
  return make_rtmps_context(
      security.client_certificate.empty()
          ? *runner.get_tls_files()
          : TlsFiles{.certificate = security.client_certificate, .key = security.client_key});
}

void configure_encryption(NodeRunner& runner, const IngestFlags& flags, MediaGatewayOptions& gateway) {
  if (requires_encryption(flags, gateway.rtmp_listen_address)) {
    throw std::runtime_error(fmt::format(
        "--rtmp-listen {} is beyond loopback and not encrypted: use --rtmps-listen or, behind a TLS proxy or "
        "a VPN, --allow-unencrypted-encoders",
        gateway.rtmp_listen_address));
  }
  gateway.requires_srt_encryption = requires_encryption(flags, gateway.srt_listen_address);
  if (!flags.srt_passphrase_path.empty())
    gateway.srt_passphrase = read_srt_passphrase(flags.srt_passphrase_path);
  if (gateway.rtmps_listen_address.empty()) return;

  const SecurityConfig& security = runner.get_config().security;
  if (security.client_certificate.empty() && flags.node.credentials_directory.empty())
    throw std::runtime_error("--rtmps-listen needs --credentials or security.client_certificate");
  gateway.rtmps_tls = make_encoder_tls_context(runner);
}

/// WHIP uses HTTPS whenever the client port uses TLS.
WhipOptions make_whip_options(NodeRunner& runner, const IngestFlags& flags,
                              const OtherIngestList& other_ingests) {
  WhipOptions whip = flags.whip;
  whip.list_other_ingests = std::bind_front(&OtherIngestList::get_addresses, &other_ingests);
  if (runner.get_loop().get_options().client_port_tls) {
    whip.tls = make_encoder_tls_context(runner);
  } else if (requires_encryption(flags, whip.listen_address)) {
    throw std::runtime_error(
        fmt::format("--whip-listen {} is beyond loopback and not encrypted: enable TLS for clients or, "
                    "behind a TLS proxy "
                    "or a VPN, pass --allow-unencrypted-encoders",
                    whip.listen_address));
  }
  return whip;
}

std::string validate_ip_address(const std::string& host) {
  return parse_numeric_address(format_host_port({host, 1}))
             ? ""
             : fmt::format("expected an IP address, not {:?}", host);
}

/// Returns zero if no stage has a limit.
uint32_t find_lowest_pixel_rate_limit(const std::vector<VideoCostModel>& models) {
  const auto get_limit = [](const VideoCostModel& model) {
    return model.max_megapixels_per_second == 0 ? UINT32_MAX : model.max_megapixels_per_second;
  };
  return std::ranges::min_element(models, {}, get_limit)->max_megapixels_per_second;
}

/// Implements ReservationUpdate on the loop of `directory`, once that has looked the channel's name up.
void update_reservation(Directory& directory, const IngestOptions& options,
                        const std::vector<PipelineConfig>& pipelines, PublishRequest request,
                        ChannelId incarnation, const ReservationHandler& on_result) {
  const std::optional<TokenVerdict> verdict =
      options.node.evaluate_token(request.channel.name, request.token);
  PublisherAccess access(directory, options.publish_policy);
  if (const auto refusal = access.authorize_request(request, verdict))
    return on_result({.refusal = refusal->message});
  const uint32_t limit = find_max_megapixels_per_second(request.channel, pipelines);
  const auto report_reservation = [&directory, name = request.channel.name, limit,
                                   max_kbps = access.get_max_kbps(), on_result](const auto&...) {
    const ChannelEntry* entry = directory.find_channel_by_name(name);
    const bool is_live = entry != nullptr && entry->state == ChannelState::live && entry->config;
    if (!is_live) return on_result({.max_megapixels_per_second = limit, .max_kbps = max_kbps});
    // The pipeline may have been edited since the broadcast started.
    const std::vector<VideoCostModel>& models = entry->config->video_cost_models;
    on_result({.reserved = entry->config->request,
               .max_megapixels_per_second = models.empty() ? limit : find_lowest_pixel_rate_limit(models),
               .max_kbps = max_kbps});
  };
  if (incarnation == ChannelId::none) return report_reservation();
  directory.raise_reservation(incarnation, request.channel, report_reservation);
}

MediaGatewayOptions make_gateway_options(NodeRunner& runner, const IngestFlags& flags,
                                         const IngestOptions& ingest) {
  MediaGatewayOptions gateway = flags.gateway;
  configure_encryption(runner, flags, gateway);
  gateway.loop.tls = make_gateway_tls_context(runner);
  gateway.check_token = std::bind_front(&NodeOptions::find_token_refusal, ingest.node);
  gateway.compute_token_signature = make_token_completion(flags.node);
  gateway.renew_token = make_token_renewal(flags.node);
  gateway.update_reservation = [&runner, &ingest](const PublishRequest& request, const auto&... arguments) {
    runner.get_loop().post([&runner, &ingest, request, arguments...] {
      const auto update = [&runner, &ingest, request, arguments...] {
        update_reservation(runner.get_directory(), ingest, runner.get_config().policy.pipelines, request,
                           arguments...);
      };
      runner.get_directory().watch_name(request.channel.name, update);
      if (runner.get_directory().is_name_known(request.channel.name)) update();
    });
  };
  return gateway;
}

/// An ingest, and the gateway through which encoders reach it.
class IngestNode final : public Service {
 public:
  IngestNode(NodeRunner& runner, const IngestOptions& options, MediaGatewayOptions gateway_options)
      : ingest_(runner.get_loop(), runner.get_directory(), add_encoder_lookup(options)) {
    if (gateway_options.rtmp_listen_address.empty() && gateway_options.rtmps_listen_address.empty() &&
        gateway_options.srt_listen_address.empty() && gateway_options.server_factories.empty())
      return;
    gateway_options.ingest_address = ingest_.get_client_address();
    gateway_options.max_connection_count = options.max_connection_count;
    gateway_options.on_refusal = [this, &runner](const std::string& channel, RefusalCause cause) {
      runner.get_loop().post([this, channel, cause] { ingest_.record_refusal(channel, cause); });
    };
    gateway_.emplace(std::move(gateway_options));
  }

  void start_drain(std::function<void()> on_drained) override {
    if (gateway_) gateway_->start_drain();
    ingest_.start_drain(std::move(on_drained));
  }
  StatusDocument get_status() const override { return ingest_.get_status(); }

 private:
  IngestOptions add_encoder_lookup(IngestOptions options) {
    options.describe_encoder = [this](const std::string& channel) {
      return gateway_ ? EncoderStatus{gateway_->find_encoder_address(channel),
                                      gateway_->find_encoder_problem(channel),
                                      gateway_->is_encoder_disconnected(channel)}
                      : EncoderStatus{};
    };
    return options;
  }

  Ingest ingest_;
  std::optional<MediaGateway> gateway_;
};

IngestFlags derive_loop_flags(IngestFlags flags, const NodeFlags& node_flags, uint32_t loop_index) {
  flags.node = node_flags;
  flags.gateway.conversion_cores /= flags.loop_count;
  for (std::string* address :
       {&flags.client_listen_address, &flags.gateway.rtmp_listen_address, &flags.gateway.rtmps_listen_address,
        &flags.gateway.srt_listen_address, &flags.whip.listen_address})
    *address = offset_address(*address, loop_index);
  return flags;
}

void run_ingest(const IngestFlags& flags) {
  NodeRunner runner(flags.node, Role::ingest);
  IngestOptions options = runner.get_config().ingest;
  options.node = runner.get_node_options();
  options.links = runner.get_config().links;
  options.client_listen_address = flags.client_listen_address;
  MediaGatewayOptions gateway = make_gateway_options(runner, flags, options);
  std::optional<OtherIngestList> other_ingests;
  if (!flags.whip.listen_address.empty()) {
    options.whip_address = options.node.get_public_address(flags.whip.listen_address);
    other_ingests.emplace(runner.get_loop(), runner.get_directory());
    gateway.server_factories.push_back(
        make_whip_server_factory(make_whip_options(runner, flags, *other_ingests)));
  }
  IngestNode node(runner, options, std::move(gateway));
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
  command->add_option("--rtmps-listen", flags->gateway.rtmps_listen_address, "HOST:PORT for RTMP over TLS");
  command->add_option("--srt-listen", flags->gateway.srt_listen_address, "HOST:PORT (UDP) for SRT encoders");
  command->add_option("--whip-listen", flags->whip.listen_address,
                      "HOST:PORT (TCP and UDP) for WHIP encoders and the go-live page");
  command
      ->add_option(
          "--whip-public-ip", flags->whip.public_hosts,
          "IP addresses at which WHIP encoders reach the UDP port, comma-separated (default: this machine's)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(validate_ip_address);
  command
      ->add_option("--srt-passphrase-file", flags->srt_passphrase_path,
                   "The passphrase of SRT encoders whose token does not supply one")
      ->check(CLI::ExistingFile);
  command->add_flag("--allow-unencrypted-encoders", flags->allows_unencrypted_encoders,
                    "With credentials, accept tokens in clear text over RTMP, SRT and WHIP beyond loopback");
  command
      ->add_option("--conversion-cores", flags->gateway.conversion_cores,
                   "Cores that converters of encoders' streams may reserve")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  add_loop_count_flag(*command, flags->loop_count);
  command->callback([flags] {
    NodeGroup::run_nodes(flags->node, flags->loop_count,
                         [&flags](const NodeFlags& node_flags, uint32_t loop_index) {
                           run_ingest(derive_loop_flags(*flags, node_flags, loop_index));
                         });
  });
}

}  // namespace tracksplit
