#pragma once

namespace tracksplit {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace tracksplit

/// Asserts an internal invariant in every build type. Never use it for input that a client controls.
#define TRACKSPLIT_CHECK(condition) \
  ((condition) ? void() : ::tracksplit::abort_on_failed_check(#condition, __FILE__, __LINE__))
