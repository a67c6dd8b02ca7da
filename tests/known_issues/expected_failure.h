#pragma once

#include <gtest/gtest.h>

/// Marks a strict expected failure: skips the rest of the test if the condition holds, and fails it
/// otherwise. The assertions after it state the right behavior, so deleting this line turns the test into a
/// regression test. Stream a description of the bug into it.
#define EXPECT_KNOWN_ISSUE(...)                                                  \
  if (const bool has_shown = (__VA_ARGS__); !has_shown)                          \
    ADD_FAILURE() << "the known issue has not shown: " #__VA_ARGS__              \
                     " is false. If it is fixed, assert "                        \
                     "the right behavior instead, and delete it from README.md"; \
  else                                                                           \
    GTEST_SKIP() << "known issue: "
