#include "roles/edge/edge_fixture.h"

#include "base/http/request_parser.h"
#include "media/hls/stream_request.h"

namespace tracksplit {

BrowserPort::BrowserPort(Runtime& host, const std::unique_ptr<Edge>& edge)
    : listener_(host.listen("127.0.0.1:0", [this, &edge](std::unique_ptr<Connection> accepted) {
        std::unique_ptr<Connection>& connection = connections_.emplace_back(std::move(accepted));
        connection->disable_input_framing();
        connection->set_handlers(
            {.on_frame = [&connection, &edge, text = std::string()](const Frame& input) mutable {
              if (!text.append(input.body.as_text()).ends_with("\r\n\r\n")) return;
              RequestParser parser(text.size(), 0);
              boost::beast::error_code error;
              parser.put(boost::asio::buffer(text), error);
              const HttpRequest request = parser.take_request();
              connection->send_encoded(Bytes::copy_from(web_socket::answer_handshake(request).value()));
              edge->accept_browser(std::move(connection), parse_stream_request(request).value(), {});
            }});
      })) {}

Duration EdgeFixture::Recording::get_longest_gap() const {
  Duration result{};
  for (size_t index = 1; index < arrival_times.size(); ++index) {
    result = std::max(result, arrival_times[index] - arrival_times[index - 1]);
  }
  return result;
}

EdgeFixture::EdgeFixture(ViewerProtocol viewer_protocol)
    : protocol(viewer_protocol), release_timer(simulation.add_host("clock"), bundle_interval, [this] {
        for (auto& [id, channel] : channels) {
          if (channel.is_ended) continue;
          const BundleIndex end = std::ranges::max(channel.released_ends) + 1;
          for (size_t output = 0; output < channel.released_ends.size(); ++output) {
            if (!channel.is_stalled[output]) channel.released_ends[output] = end;
          }
        }
      }) {
  for (uint64_t number = 1; number <= 3; ++number) {
    const NodeId id{number};
    merger_hosts.push_back(&simulation.add_host("merger" + std::to_string(number)));
    mergers.push_back(std::make_unique<ScriptedMerger>(*merger_hosts.back(), id, channels));
    view.nodes[id] = {.id = id, .role = Role::merger, .peer_address = mergers.back()->get_address()};
  }
}

ScriptedChannel& EdgeFixture::add_channel(ChannelId id, const std::string& name) {
  channels[id].leader = NodeId{1};
  view.channels[id] = {
      .id = id, .name = name, .state = ChannelState::live, .replicas = {NodeId{1}, NodeId{2}, NodeId{3}}};
  view.notify_channel_change(id);
  return channels[id];
}

EdgeFixture::EdgeNode& EdgeFixture::add_edge(EdgeOptions options, const HostOptions& host_options) {
  EdgeNode& node = edges.emplace_back();
  options.node.name = "edge" + std::to_string(edges.size());
  node.host = &simulation.add_host(options.node.name, host_options);
  if (host_options.cpu_costs) {
    options.read_cpu_times = [host = node.host] {
      return CpuTimes{host->get_charged_cpu_time(), host->get_charged_cpu_time()};
    };
  }
  node.directory = std::make_unique<SharedDirectory>(view, NodeId{100 + edges.size()});
  if (protocol == ViewerProtocol::browser) {
    node.browser_port = std::make_unique<BrowserPort>(*node.host, node.edge);
    options.http_address = node.browser_port->get_address();
  }
  node.edge = std::make_unique<Edge>(*node.host, *node.directory, std::move(options));
  node.address = node.browser_port ? node.browser_port->get_address() : node.edge->get_client_address();
  return node;
}

EdgeFixture::Recording& EdgeFixture::add_viewer(ViewerOptions options) {
  if (options.channel.empty()) options.channel = "news";
  if (options.language.empty()) options.language = "es";
  if (options.addresses.empty()) {
    for (const EdgeNode& node : edges) options.addresses.push_back(node.address);
  }
  const size_t output_index = options.language == "es" ? 0 : 1;
  Recording& recording = recordings.emplace_back();
  recording.viewer = std::make_unique<Viewer>(
      protocol == ViewerProtocol::browser ? browser_runtime : static_cast<Runtime&>(viewer_host),
      std::move(options),
      Viewer::Handlers{.on_accepted =
                           [&recording](const WatchAccepted& accepted, const std::string& address) {
                             recording.accepted_cursors.push_back(accepted.cursor);
                             recording.address = address;
                           },
                       .on_bundle =
                           [this, &recording, output_index](const Bundle& bundle) {
                             recording.arrival_times.push_back(simulation.get_time());
                             if (bundle.video.frames.at(0).unit.has_flag(unit_flags::withheld)) {
                               return recording.withheld_bundles.push_back(bundle);
                             }
                             const ChannelId channel = recording.accepted_cursors.back().incarnation;
                             EXPECT_TRUE(bundle ==
                                         ScriptedChannel::make_bundle(channel, bundle.index, output_index));
                           },
                       .on_interrupted =
                           [&recording](const Error& cause) {
                             EXPECT_NE(cause.code, ErrorCode::malformed_message) << cause.message;
                             recording.interruptions.push_back(cause.code);
                           },
                       .on_finished =
                           [&recording](const std::optional<Error>& error) {
                             recording.is_finished = true;
                             if (error) recording.final_error = error->code;
                           }});
  return recording;
}

void EdgeFixture::elect_leader(ScriptedChannel& channel, size_t merger_index) {
  ++channel.term;
  channel.leader = NodeId{merger_index + 1};
}

size_t EdgeFixture::count_merger_subscriptions() const {
  size_t count = 0;
  for (const auto& merger : mergers) count += merger != nullptr ? merger->get_subscription_count() : 0;
  return count;
}

void EdgeFixture::expect_live(const Recording& recording, size_t output_index) {
  ASSERT_FALSE(recording.accepted_cursors.empty());
  const ScriptedChannel& channel = channels.at(recording.accepted_cursors.back().incarnation);
  EXPECT_GE(recording.get_next_bundle() + 1, channel.released_ends[output_index]);
}

}  // namespace tracksplit
