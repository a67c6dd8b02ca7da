#include "base/core/lifetime.h"

#include <gtest/gtest.h>

namespace tracksplit {

TEST(Lifetime, GuardedCallbackRunsOnlyWhileItsOwnerExists) {
  auto lifetime = std::make_unique<Lifetime>();
  int sum = 0;
  auto callback = lifetime->guard_callback([&](std::unique_ptr<int> value) { sum += *value; });
  callback(std::make_unique<int>(1));
  lifetime.reset();
  callback(std::make_unique<int>(2));
  EXPECT_EQ(sum, 1);
}

}  // namespace tracksplit
