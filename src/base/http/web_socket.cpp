#include "base/http/web_socket.h"

#include <fmt/format.h>

#include <boost/beast/core/string.hpp>
#include <boost/beast/websocket/detail/hybi13.hpp>

namespace tracksplit::web_socket {
namespace {

constexpr uint8_t final_bit = 0x80;
constexpr uint8_t mask_bit = 0x80;
constexpr size_t max_short_size = 125;
constexpr size_t mask_size = 4;
constexpr size_t control_header_size = 2 + mask_size;
constexpr size_t key_size = 24;

Bytes encode_control_frame(Opcode opcode, std::string_view payload) {
  ByteQueue output;
  write_header(output, opcode, payload.size());
  output.append(payload.data(), payload.size());
  return output.take_all();
}

}  // namespace

std::optional<std::string> answer_handshake(const HttpRequest& request) {
  const std::string_view key = request.get_header("sec-websocket-key");
  if (!boost::beast::iequals(request.get_header("upgrade"), "websocket") || key.size() != key_size ||
      request.get_header("sec-websocket-version") != "13")
    return std::nullopt;
  boost::beast::websocket::detail::sec_ws_accept_type digest;
  boost::beast::websocket::detail::make_sec_ws_accept(digest, key);
  return fmt::format(
      "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
      "Sec-WebSocket-Accept: {}\r\n\r\n",
      std::string_view(digest.data(), digest.size()));
}

void write_header(ByteQueue& output, Opcode opcode, size_t payload_size) {
  std::array<uint8_t, 10> header{static_cast<uint8_t>(final_bit | static_cast<uint8_t>(opcode)),
                                 static_cast<uint8_t>(payload_size)};
  size_t header_size = 2;
  if (payload_size > max_short_size) {
    const bool is_long = payload_size > UINT16_MAX;
    header[1] = is_long ? 127 : 126;
    for (int shift = is_long ? 56 : 8; shift >= 0; shift -= 8) header[header_size++] = payload_size >> shift;
  }
  output.append(header.data(), header_size);
}

Bytes encode_close_frame() {
  constexpr std::string_view normal_closure = "\x03\xe8";
  return encode_control_frame(Opcode::close, normal_closure);
}

ControlReader::Result ControlReader::read_input(std::string_view input) {
  const std::string buffer = std::exchange(incomplete_frame_, {}).append(input);
  Result result;
  for (input = buffer; input.size() >= 2;) {
    const Opcode opcode{static_cast<uint8_t>(input[0] ^ final_bit)};
    // Flipping the mask bit gives an unmasked frame a size above 127, which the size check refuses.
    const size_t size = static_cast<uint8_t>(input[1] ^ mask_bit);
    if ((opcode != Opcode::ping && opcode != Opcode::pong) || size > max_short_size)
      return {.is_closed = true};
    if (input.size() < control_header_size + size) break;
    if (opcode == Opcode::ping) {
      std::string payload(input.substr(control_header_size, size));
      for (size_t index = 0; index < size; ++index) payload[index] ^= input[2 + index % mask_size];
      result.pong_frame = encode_control_frame(Opcode::pong, payload);
    }
    input.remove_prefix(control_header_size + size);
  }
  incomplete_frame_ = input;
  return result;
}

}  // namespace tracksplit::web_socket
