#include "base/net/splice_sender.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

SharedFrames make_frames(const std::string& text) {
  SharedFrames frames;
  frames.append(Bytes::copy_from(text.substr(0, 100)));
  frames.append(Bytes::copy_from(text.substr(100)));
  return frames;
}

std::string make_text(size_t size) {
  std::string text;
  while (text.size() < size) text += std::to_string(size + text.size());
  return text;
}

struct SocketPair {
  explicit SocketPair(int buffer_size) {
    std::array<int, 2> ends{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
    reader = UniqueDescriptor(ends[0]);
    writer = UniqueDescriptor(ends[1]);
    setsockopt(writer.get(), SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof buffer_size);
  }

  std::string receive_text() const {
    std::string text(1 << 20, '\0');
    text.resize(std::max<ssize_t>(recv(reader.get(), text.data(), text.size(), 0), 0));
    return text;
  }

  UniqueDescriptor reader;
  UniqueDescriptor writer;
};

TEST(SpliceSenderTest, UnreadBytesSurviveLaterContent) {
  SpliceSender sender;
  const SocketPair sockets(200'000);
  std::string expected_text;
  for (const size_t size : {50'000, 40'000, 1'000}) {
    const std::string text = make_text(size);
    ASSERT_TRUE(sender.load_frames(make_frames(text)));
    EXPECT_EQ(sender.send_frames(sockets.writer.get()), text.size());
    expected_text += text;
  }
  EXPECT_TRUE(sockets.receive_text() == expected_text);
}

TEST(SpliceSenderTest, FullAndClosedSocketsLeaveNothingForTheNextOne) {
  SpliceSender sender;
  const std::string text = make_text(100'000);
  ASSERT_TRUE(sender.load_frames(make_frames(text)));
  const SocketPair small(4096);
  const size_t sent_size = sender.send_frames(small.writer.get());
  EXPECT_LT(sent_size, text.size());
  EXPECT_TRUE(small.receive_text() == text.substr(0, sent_size));
  SocketPair closed(200'000);
  closed.reader = {};
  EXPECT_EQ(sender.send_frames(closed.writer.get()), 0);
  const SocketPair large(200'000);
  EXPECT_EQ(sender.send_frames(large.writer.get()), text.size());
  EXPECT_TRUE(large.receive_text() == text);
}

TEST(SpliceSenderTest, OversizedContentIsRefusedAndLeavesNothingBehind) {
  SpliceSender sender;
  EXPECT_FALSE(sender.load_frames(make_frames(make_text(8 << 20))));
  const std::string text = make_text(5'000);
  ASSERT_TRUE(sender.load_frames(make_frames(text)));
  const SocketPair sockets(200'000);
  sender.send_frames(sockets.writer.get());
  EXPECT_EQ(sockets.receive_text(), text);
}

}  // namespace
}  // namespace tracksplit
