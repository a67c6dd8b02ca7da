#include "media_ingest/encoder_connection.h"

#include <spdlog/spdlog.h>

#include "media_ingest/stream_name.h"

namespace tracksplit {
namespace {

/// Covers the handshake too.
constexpr Duration frame_timeout = 10s;
/// Longer than the usual retry delay of encoders, which is up to 10 s.
constexpr Duration encoder_reconnect_timeout = 15s;

}  // namespace

EncoderConnection::EncoderConnection(Runtime& runtime, std::string ingest_address)
    : runtime_(runtime),
      ingest_address_(std::move(ingest_address)),
      last_frame_time_(runtime.get_observed_time()) {}

void EncoderConnection::handle_tick() {
  if (is_stream_closed_) return;
  if (publisher_ && publisher_->get_refusal()) {
    refuse(*publisher_->get_refusal());
  } else if (runtime_.get_observed_time() - last_frame_time_ >= frame_timeout) {
    refuse(fmt::format("received no H.264 or AAC frame for {} s", frame_timeout / 1s));
  }
}

void EncoderConnection::refuse(const std::string& reason) {
  if (is_stream_closed_) return;
  spdlog::warn("refused encoder: channel={:?} cause={:?}", publisher_ ? publisher_->get_channel_name() : "",
               reason);
  interrupt_stream();
  disconnect(reason);
}

bool EncoderConnection::is_finished() const {
  return is_stream_closed_ && (!publisher_ || publisher_->is_finished());
}

void EncoderConnection::start_stream(std::string_view stream_name) {
  PublisherOptions options = parse_stream_name(stream_name);
  options.addresses = {ingest_address_};
  publisher_.emplace(runtime_, std::move(options));
}

void EncoderConnection::add_frame(MediaFrame frame) {
  last_frame_time_ = runtime_.get_observed_time();
  publisher_->add_frame(std::move(frame));
}

void EncoderConnection::end_stream() { close_stream(0s); }

void EncoderConnection::interrupt_stream() { close_stream(encoder_reconnect_timeout); }

void EncoderConnection::close_stream(Duration reconnect_timeout) {
  if (!std::exchange(is_stream_closed_, true) && publisher_) publisher_->close(reconnect_timeout);
}

}  // namespace tracksplit
