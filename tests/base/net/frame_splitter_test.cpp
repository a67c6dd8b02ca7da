#include "base/net/frame_splitter.h"

#include <gtest/gtest.h>
#include "protocol/client/client_messages.h"

namespace tracksplit {
namespace {

TEST(FrameSplitterTest, YieldsTheSameFramesForEveryInputSize) {
  const std::vector<std::string> expected{"", "a", std::string(100, 'b'), "cd"};
  ByteQueue queue;
  for (const std::string& text : expected) {
    write_frame(queue, Heartbeat{});
    write_frame(queue, Error{.message = text});
  }
  const Bytes stream = queue.take_all();
  for (size_t input_size = 1; input_size <= stream.size(); ++input_size) {
    FrameSplitter splitter;
    std::vector<std::string> actual;
    size_t heartbeat_count = 0;
    for (size_t offset = 0; offset < stream.size(); offset += input_size) {
      splitter.add_input(stream.slice(offset, std::min(input_size, stream.size() - offset)));
      while (const auto frame = splitter.take_frame(1000)) {
        heartbeat_count += frame->type == Heartbeat::type ? 1 : 0;
        dispatch_frame<Error>(*frame, [&](const Error& error) { actual.push_back(error.message); });
      }
    }
    ASSERT_EQ(actual, expected) << "input_size=" << input_size;
    ASSERT_EQ(heartbeat_count, expected.size());
  }
}

TEST(FrameSplitterTest, SharesCompleteFramesAndThenReleasesTheInput) {
  ByteQueue queue;
  write_frame(queue, Error{.message = "text"});
  const Bytes input = Bytes::copy_from(queue.take_all().as_text());
  FrameSplitter splitter;
  splitter.add_input(input);
  EXPECT_EQ(splitter.take_frame(1000)->body.data(), input.data() + frame_header_size);
  EXPECT_FALSE(splitter.take_frame(1000));
  EXPECT_TRUE(input.is_unique());
}

}  // namespace
}  // namespace tracksplit
