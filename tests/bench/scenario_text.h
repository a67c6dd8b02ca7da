#pragma once

#include "bench/scenario.h"

namespace tracksplit::bench {

inline Scenario parse_scenario(std::string_view text) {
  return read_scenario(ConfigTable::parse_text(text, "test.toml"));
}

/// A scenario of six seconds with one channel; `tail` continues its [[channels]] table.
inline Scenario make_scenario(const std::string& tail = "") {
  return parse_scenario("name = 'test'\nduration_s = 6\nwarmup_s = 0\n[[channels]]\ncount = 1\n" + tail);
}

}  // namespace tracksplit::bench
