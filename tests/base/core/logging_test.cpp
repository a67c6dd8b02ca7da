#include "base/core/logging.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(LoggingTest, JsonHasOneFieldForEachKey) {
  EXPECT_EQ(format_log_line(LogFormat::json, "T", "info", "edge-0", "closed: id=7 reason='a=b c' last=1"),
            R"({"time":"T","level":"info","node":"edge-0","message":"closed: id=7 reason='a=b c' last=1",)"
            R"("fields":{"id":"7","reason":"a=b c","last":"1"}})");
}

TEST(LoggingTest, TextFromAClientCannotStartALine) {
  EXPECT_EQ(format_log_line(LogFormat::text, "T", "info", "edge-0", "name=a\nb\x1b"),
            R"(T info name=a\x0ab\x1b)");
  EXPECT_EQ(format_log_line(LogFormat::json, "T", "info", "edge-0", "a\n\xff").find('\n'), std::string::npos);
}

}  // namespace
}  // namespace tracksplit
