#include "base/net/framed_connection.h"

namespace tracksplit {

FramedConnection::~FramedConnection() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

bool FramedConnection::deliver_frames() {
  // The handler runs from the stack, because it may replace the handlers or destroy this object.
  struct Dispatch {
    FramedConnection& connection;
    bool is_destroyed = false;
    uint32_t handlers_version = connection.handlers_version_;
    std::function<void(const Frame&)> on_frame = std::move(connection.handlers_.on_frame);

    explicit Dispatch(FramedConnection& target) : connection(target) { target.is_destroyed_ = &is_destroyed; }
    ~Dispatch() {
      if (is_destroyed) return;
      connection.is_destroyed_ = nullptr;
      if (!is_replaced()) connection.handlers_.on_frame = std::move(on_frame);
    }
    bool is_replaced() const { return handlers_version != connection.handlers_version_; }
  };

  std::optional<Error> error;
  while (!is_paused_ && !error) {
    Dispatch dispatch(*this);
    try {
      do {
        const std::optional<Frame> frame =
            is_input_framed_ ? splitter_.take_frame(max_body_size_) : splitter_.take_input();
        if (!frame) return true;
        if (dispatch.on_frame) dispatch.on_frame(*frame);
      } while (!dispatch.is_destroyed && !is_paused_ && !dispatch.is_replaced());
    } catch (const CodedProtocolError& exception) {
      error = Error{.code = exception.get_code(), .message = exception.what()};
    } catch (const ProtocolError& exception) {
      error = Error{.code = ErrorCode::malformed_message, .message = exception.what()};
    }
    if (dispatch.is_destroyed) return false;
  }
  if (!error) return true;
  send(*error);
  close_and_notify(error->message);
  return false;
}

void FramedConnection::close_and_notify(const std::string& reason) {
  close_transport();
  splitter_ = {};
  const auto on_close = std::exchange(handlers_.on_close, nullptr);
  if (on_close) on_close(reason);
}

}  // namespace tracksplit
