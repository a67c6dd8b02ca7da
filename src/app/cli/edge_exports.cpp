#include "app/cli/edge_exports.h"

#include "base/net/accepted_socket.h"

namespace tracksplit {
namespace {

/// Any thread may call it.
UniqueDescriptor connect_to_edge(EventLoop& loop,
                                 const std::function<void(std::unique_ptr<Connection>)>& accept) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()),
                    "socketpair");
  loop.post([&loop, accept, shared = std::make_shared<UniqueDescriptor>(sockets[0])] {
    accept(loop.adopt_socket({std::move(*shared)}));
  });
  return UniqueDescriptor(sockets[1]);
}

}  // namespace

EdgeExports::EdgeExports(NodeRunner& runner, std::function<void(std::unique_ptr<Connection>)> accept_viewer)
    : stores_(runner.get_config().stores),
      host_(
          runner.get_loop(), runner.get_directory(), stores_,
          {.connect = std::bind_front(connect_to_edge, std::ref(runner.get_loop()), std::move(accept_viewer)),
           .send_report =
               [&runner](const ReportExports& report) { runner.get_directory().send_export_message(report); },
           .push_ca_file = runner.get_config().push_ca_file}) {
  if (!runner.get_config().stores.empty()) {
    server_.emplace(stores_, [&runner](const FindRecording& query) {
      runner.get_loop().post([&runner, query] { runner.get_directory().send_export_message(query); });
    });
  }
  runner.get_directory().set_export_handler([this](const Frame& frame) {
    if (frame.type == AssignExports::type) return host_.assign_exports(decode<AssignExports>(frame.body));
    if (server_) server_->handle_reply(decode<FindRecordingReply>(frame.body));
  });
}

RecordingReader EdgeExports::get_recording_reader() {
  if (!server_) return nullptr;
  return std::bind_front(&RecordingServer::read_resource, &*server_);
}

void EdgeExports::stop_reading() {
  if (server_) server_->stop();
}

}  // namespace tracksplit
