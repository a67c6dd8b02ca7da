#pragma once

#include "base/http/web_socket.h"
#include "base/net/runtime.h"

namespace tracksplit {

enum class ViewerProtocol : uint8_t { native, browser };

template <class Message>
Bytes encode_for_viewer(ViewerProtocol protocol, const Message& message) {
  if (protocol == ViewerProtocol::browser) return web_socket::encode_message(message);
  ByteQueue output;
  write_frame(output, message);
  return output.take_all();
}

template <class Message>
void send_to_viewer(Connection& connection, ViewerProtocol protocol, const Message& message) {
  protocol == ViewerProtocol::native ? connection.send(message)
                                     : connection.send_encoded(web_socket::encode_message(message));
}

}  // namespace tracksplit
