#include "media/recording/output_reader.h"

#include <poll.h>

#include <thread>

namespace tracksplit {
namespace {

constexpr size_t read_size = size_t{64} << 10;
constexpr int poll_timeout_ms = 100;
/// Nobody waits for a single bundle, and each wake-up costs more than packaging it.
constexpr Duration batch_interval = 100ms;
constexpr Duration reconnect_delay = 200ms;
constexpr Duration archive_retry_delay = 500ms;
constexpr int max_error_count = 10;

}  // namespace

OutputReader::OutputReader(const ExportContext& context, std::string language,
                           std::optional<ReadPosition> position, ArchivePolicy should_await_archive)
    : context_(context),
      language_(std::move(language)),
      position_(position.value_or(ReadPosition{{context.lease.key.incarnation, latest_join_bundle}})),
      should_await_archive_(std::move(should_await_archive)) {
  open_connection();
}

void OutputReader::open_connection() {
  socket_ = context_.connect();
  splitter_ = {};
  ByteQueue request;
  write_frame(request, WatchRequest{.channel = context_.lease.channel,
                                    .language = language_,
                                    .cursor = position_.cursor,
                                    .pin_incarnation = true,
                                    .last_timestamps = position_.last_timestamps});
  // A failure shows as the end of the input.
  send_queue(socket_.get(), request);
}

std::optional<OutputReader::Event> OutputReader::read_event() {
  while (const std::optional<Frame> frame = read_frame()) {
    if (std::optional<Event> event = handle_frame(*frame)) return event;
  }
  return std::nullopt;
}

OutputReader::Event OutputReader::wait_for_event() {
  while (true) {
    if (std::optional<Event> event = read_event()) return *std::move(event);
    context_.throw_if_stopped();
    wait_for_input(std::array<const OutputReader*, 1>{this});
  }
}

void OutputReader::wait_for_input(std::span<const OutputReader* const> readers) {
  std::vector<pollfd> sockets;
  for (const OutputReader* reader : readers) sockets.push_back({reader->socket_.get(), POLLIN, 0});
  // During a catch-up, the edge refills a socket at once.
  if (poll(sockets.data(), sockets.size(), 2) != 0) return;
  std::this_thread::sleep_for(batch_interval);
  poll(sockets.data(), sockets.size(), poll_timeout_ms);
}

std::optional<Frame> OutputReader::read_frame() {
  while (true) {
    if (std::optional<Frame> frame = splitter_.take_frame(max_frame_body_size)) return frame;
    // Each slice would pin a shared buffer, so the input is copied at its own size.
    std::array<uint8_t, read_size> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) return std::nullopt;
    if (size > 0) {
      splitter_.add_input(Bytes::copy_from(std::span(buffer.data(), size)));
    } else {
      handle_error({ErrorCode::unavailable, "the edge has closed the connection"});
    }
  }
}

std::optional<OutputReader::Event> OutputReader::handle_frame(const Frame& frame) {
  switch (frame.type) {
    case Bundle::type: {
      PositionedBundle event{position_, decode<Bundle>(frame.body)};
      cues_.complete_bundle(event.bundle);
      position_.cursor.next_bundle = event.bundle.index + 1;
      position_.last_timestamps.add_units(event.bundle.audio, event.bundle.video);
      error_count_ = 0;
      return event;
    }
    case FeedDescription::type:
      return decode<FeedDescription>(frame.body);
    case UnitsLost::type:
      return decode<UnitsLost>(frame.body);
    case WatchEnded::type:
      return WatchEnded{};
    case WatchAccepted::type:
      position_.cursor = decode<WatchAccepted>(frame.body).cursor;
      return std::nullopt;
    case ArchiveUnavailable::type:
      if (should_await_archive_ && should_await_archive_(decode<ArchiveUnavailable>(frame.body))) {
        socket_ = {};
        std::this_thread::sleep_for(archive_retry_delay);
        context_.throw_if_stopped();
        error_count_ = 0;
        open_connection();
      }
      return std::nullopt;
    case Error::type:
      handle_error(decode<Error>(frame.body));
      return std::nullopt;
    default:
      dispatch_frame<BundleCues, TimelineUpdate>(
          frame, [this](const auto& message) { cues_.handle_message(message); });
      return std::nullopt;
  }
}

void OutputReader::handle_error(const Error& error) {
  const bool is_transient = error.code == ErrorCode::unavailable || error.code == ErrorCode::too_slow ||
                            error.code == ErrorCode::capacity_exhausted;
  if (!is_transient || ++error_count_ > max_error_count) throw WatchError(error, position_);
  std::this_thread::sleep_for(reconnect_delay);
  open_connection();
}

}  // namespace tracksplit
