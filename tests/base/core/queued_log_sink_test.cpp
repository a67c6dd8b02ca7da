#include "base/core/queued_log_sink.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/core/logging.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

class QueuedLogSinkTest : public testing::Test {
 protected:
  QueuedLogSinkTest() { EXPECT_EQ(::pipe(descriptors.data()), 0); }

  /// Returns the number of bytes that fill the pipe.
  size_t fill_pipe() {
    const std::string filler(::fcntl(descriptors[1], F_GETPIPE_SZ), '.');
    EXPECT_EQ(::write(descriptors[1], filler.data(), filler.size()), std::ssize(filler));
    return filler.size();
  }

  std::string read_until(std::string_view end) {
    std::string text;
    for (char character = 0; !text.ends_with(end) && ::read(descriptors[0], &character, 1) == 1;)
      text += character;
    return text;
  }

  std::array<int, 2> descriptors{};
};

TEST_F(QueuedLogSinkTest, KeepsLinesUpToItsLimitAndCountsTheOthers) {
  const size_t filler_size = fill_pipe();
  spdlog::logger logger("test", std::make_shared<QueuedLogSink>(descriptors[1], 100));
  logger.set_pattern("%v");
  const std::string long_line(60, 'x');
  logger.info(long_line);
  for (int count = 0; count < 3; ++count) logger.info(std::string(60, 'y'));
  EXPECT_EQ(read_until("x\n").substr(filler_size), long_line + "\n");
  logger.flush();
  logger.info("last");
  EXPECT_THAT(read_until("last\n"), HasSubstr("dropped_line_count=3\nlast\n"));
}

TEST_F(QueuedLogSinkTest, AProcessLogsAndExitsWhileNobodyReadsItsStandardError) {
  fill_pipe();
  const auto log_to_full_pipe = [this] {
    ::alarm(60);
    ::dup2(descriptors[1], STDERR_FILENO);
    configure_logging("node", "info", LogFormat::text);
    spdlog::info("first line");
    spdlog::info("second line");
    spdlog::shutdown();
    std::_Exit(EXIT_SUCCESS);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_to_full_pipe(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace tracksplit
