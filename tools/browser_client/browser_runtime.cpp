#include "browser_client/browser_runtime.h"

#include <fmt/format.h>

#include "base/http/http_message.h"
#include "base/net/framed_connection.h"
#include "protocol/client/client_messages.h"

namespace tracksplit {
namespace {

constexpr uint8_t binary_message_start = 0x82;
constexpr uint8_t close_frame_start = 0x88;

std::string format_handshake(const WatchRequest& request, const std::string& address) {
  std::string target = fmt::format(
      "/live/{}/stream?language={}&token={}&redirect_count={}", encode_url_component(request.channel),
      encode_url_component(request.language), encode_url_component(request.token), request.redirect_count);
  if (const std::optional<Cursor>& cursor = request.cursor)
    target +=
        fmt::format("&incarnation={}&next_bundle={}", to_integer(cursor->incarnation), cursor->next_bundle);
  const auto add_timestamp = [&](std::string_view name, std::optional<SourceTime> timestamp) {
    if (timestamp) target += fmt::format("&{}={}", name, timestamp->time_since_epoch().count());
  };
  add_timestamp("last_frame_us", request.last_timestamps.frame);
  add_timestamp("last_packet_us", request.last_timestamps.packet);
  add_timestamp("last_caption_us", request.last_timestamps.caption);
  if (request.rendition) target += fmt::format("&rendition={}", *request.rendition);
  return fmt::format(
      "GET {} HTTP/1.1\r\nHost: {}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
      target, address);
}

class BrowserConnection final : public FramedConnection {
 public:
  BrowserConnection(Runtime& runtime, const std::string& address)
      : runtime_(runtime),
        address_(address),
        transport_(runtime.connect(address)),
        resume_timer_(runtime.create_timer([this] { read_messages(); })) {
    transport_->disable_input_framing();
    transport_->set_handlers({.on_frame =
                                  [this](const Frame& frame) {
                                    input_ = frame.body;
                                    read_messages();
                                  },
                              .on_close = [this](const std::string& reason) { close_and_notify(reason); }});
  }

  void set_reading_paused(bool is_paused) override {
    if (std::exchange(is_paused_, is_paused) == is_paused) return;
    is_paused ? transport_->set_reading_paused(true) : resume_timer_->start_at(runtime_.now());
  }
  Instant get_last_receive_time() const override { return transport_->get_last_receive_time(); }
  ConnectionPhase get_phase() const override { return transport_->get_phase(); }
  Instant get_last_progress_time() const override { return transport_->get_last_progress_time(); }

 private:
  void schedule_flush() override {
    FrameSplitter output;
    output.add_input(output_.take_all());
    dispatch_frame<WatchRequest>(
        output.take_frame(max_frame_body_size).value(), [this](const WatchRequest& request) {
          transport_->send_encoded(Bytes::copy_from(format_handshake(request, address_)));
        });
  }

  void close_transport() override {
    resume_timer_->cancel();
    transport_->set_handlers({});
  }

  /// May destroy this object.
  void read_messages() {
    while (!is_paused_ && !input_.empty()) {
      if (payload_size_ == 0) {
        header_ += input_.as_text().front();
        input_.remove_prefix(1);
        if (const char* failure = is_upgraded_ ? parse_header() : parse_response())
          return close_and_notify(failure);
        continue;
      }
      const size_t size = std::min(payload_size_, input_.size());
      splitter_.add_input(input_.slice(0, size));
      input_.remove_prefix(size);
      payload_size_ -= size;
      if (!deliver_frames()) return;
    }
    if (is_paused_) return;
    input_ = {};
    transport_->set_reading_paused(false);
  }

  /// These consume header_ once it is complete, and return null or the reason to close.
  const char* parse_response() {
    if (!header_.ends_with("\r\n\r\n")) return nullptr;
    is_upgraded_ = std::exchange(header_, {}).starts_with("HTTP/1.1 101 ");
    return is_upgraded_ ? nullptr : "the response does not have status 101";
  }

  const char* parse_header() {
    const auto start = static_cast<uint8_t>(header_[0]);
    if (start != binary_message_start)
      return start == close_frame_start ? "the edge closed the WebSocket" : "not a binary message";
    if (header_.size() < 2) return nullptr;
    const auto short_size = static_cast<uint8_t>(header_[1]);
    if (header_.size() < (short_size == 127 ? 10U : short_size == 126 ? 4U : 2U)) return nullptr;
    for (size_t index = header_.size() == 2 ? 1 : 2; index < header_.size(); ++index)
      payload_size_ = payload_size_ << 8 | static_cast<uint8_t>(header_[index]);
    header_.clear();
    return nullptr;
  }

  Runtime& runtime_;
  std::string address_;
  std::unique_ptr<Connection> transport_;
  std::unique_ptr<Timer> resume_timer_;
  Bytes input_;
  bool is_upgraded_ = false;
  /// The HTTP response or a message's header, as far as it has arrived.
  std::string header_;
  /// What remains of the current message.
  size_t payload_size_ = 0;
};

}  // namespace

std::unique_ptr<Connection> BrowserRuntime::connect(const std::string& address) {
  return std::make_unique<BrowserConnection>(runtime_, address);
}

}  // namespace tracksplit
