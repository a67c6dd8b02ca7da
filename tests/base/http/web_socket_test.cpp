#include "base/http/web_socket.h"

#include <gtest/gtest.h>

namespace tracksplit::web_socket {
namespace {

using namespace std::string_literals;

// The frames are the examples of RFC 6455, section 5.7.
TEST(WebSocketTest, HeaderHasTheShortestLengthField) {
  const std::pair<size_t, std::string> cases[] = {{125, "\x82\x7d"},
                                                  {126, "\x82\x7e\x00\x7e"s},
                                                  {256, "\x82\x7e\x01\x00"s},
                                                  {65535, "\x82\x7e\xff\xff"},
                                                  {65536, "\x82\x7f\x00\x00\x00\x00\x00\x01\x00\x00"s}};
  for (const auto& [size, expected] : cases) {
    ByteQueue output;
    write_header(output, Opcode::binary, size);
    EXPECT_EQ(output.take_all().as_text(), expected) << size;
  }
}

TEST(WebSocketTest, PingIsAnsweredHoweverItIsSplit) {
  const std::string_view ping = "\x89\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58";
  ControlReader reader;
  for (size_t size = 0; size < ping.size(); ++size) {
    EXPECT_TRUE(reader.read_input(ping.substr(0, size)).pong_frame.empty());
    const ControlReader::Result result = reader.read_input(ping.substr(size));
    EXPECT_EQ(result.pong_frame.as_text(), "\x8a\x05Hello");
    EXPECT_FALSE(result.is_closed);
  }
}

TEST(WebSocketTest, AnyOtherFrameClosesTheConnection) {
  // A close frame, a text message, an unmasked ping, a fragmented ping and an oversized ping.
  for (const char* start : {"\x88\x80", "\x81\x85", "\x89\x05", "\x09\x80", "\x89\xfe"})
    EXPECT_TRUE(ControlReader().read_input(start).is_closed);
}

}  // namespace
}  // namespace tracksplit::web_socket
