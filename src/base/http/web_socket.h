#pragma once

// The server's side of a WebSocket (RFC 6455) on which only the server sends messages. Its frames are not
// masked, so all viewers share their bytes, which a library's stream per connection would not allow.

#include <optional>

#include "base/http/http_message.h"
#include "base/wire/frame.h"

namespace tracksplit::web_socket {

enum class Opcode : uint8_t { binary = 2, close = 8, ping = 9, pong = 10 };

/// Returns the response that opens the WebSocket, or nothing if `request` does not ask for one.
std::optional<std::string> answer_handshake(const HttpRequest& request);

void write_header(ByteQueue& output, Opcode opcode, size_t payload_size);
Bytes encode_close_frame();

/// Returns a binary message that holds the frame of `message`.
template <class Message>
Bytes encode_message(const Message& message) {
  ByteQueue output;
  write_header(output, Opcode::binary, frame_header_size + get_encoded_size(message));
  write_frame(output, message);
  return output.take_all();
}

/// Reads a client's input, which may hold only control frames.
class ControlReader {
 public:
  struct Result {
    /// The answer to the last ping, if there was one.
    Bytes pong_frame;
    /// The client has sent a close frame, or one that is not allowed.
    bool is_closed = false;
  };

  Result read_input(std::string_view input);

 private:
  std::string incomplete_frame_;
};

}  // namespace tracksplit::web_socket
