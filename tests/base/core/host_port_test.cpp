#include "base/core/host_port.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

TEST(HostPort, ParsesAndFormatsEachKindOfHost) {
  const std::pair<std::string, HostPort> cases[] = {{"localhost:0", {"localhost", 0}},
                                                    {"127.0.0.1:65535", {"127.0.0.1", 65535}},
                                                    {"[::1]:7000", {"::1", 7000}}};
  for (const auto& [text, expected] : cases) {
    EXPECT_EQ(split_address(text), expected);
    EXPECT_EQ(format_host_port(expected), text);
  }
}

TEST(HostPort, RefusesMalformedAddresses) {
  for (const char* text :
       {"", "host", "host:", ":1", "[]:1", "[::1]", "host:65536", "host:-1", "host:1x", "host: 1"}) {
    EXPECT_EQ(parse_host_port(text), std::nullopt) << text;
    EXPECT_THROW(split_address(text), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace tracksplit
