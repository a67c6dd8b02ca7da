#include "base/core/retry_policy.h"

#include <gtest/gtest.h>

#include <set>

#include "base/core/hash.h"

namespace tracksplit {
namespace {

constexpr Instant start{100s};
constexpr RetryOptions options{.min_backoff = 20ms,
                               .max_backoff = 100ms,
                               .min_attempt_timeout = 1s,
                               .max_attempt_timeout = 3s,
                               .burst_count = 10,
                               .refill_interval = 1s};

TEST(RetryBudget, AllowsABurstAndThenTheRefillRate) {
  RetryBudget budget(3, 1s);
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(budget.take_token(start));
  EXPECT_FALSE(budget.take_token(start + 999ms));
  EXPECT_EQ(budget.get_token_time(start), start + 1s);
  EXPECT_TRUE(budget.take_token(start + 1s));
  EXPECT_FALSE(budget.take_token(start + 1s));
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(budget.take_token(start + 1h));
  EXPECT_FALSE(budget.take_token(start + 1h));
}

TEST(RetryPolicy, BackoffDoublesUpToItsLimitAndASuccessResetsIt) {
  RetryPolicy policy(options);
  for (const Duration expected : {0ms, 20ms, 40ms, 80ms, 100ms, 100ms})
    EXPECT_EQ(policy.schedule_retry(start, 0) - start, expected);
  EXPECT_EQ(policy.get_failure_count(), 6U);
  policy.record_success();
  EXPECT_EQ(policy.schedule_retry(start + 1s, 0), start + 1s);
}

TEST(RetryPolicy, JitterSpreadsClientsAndNeverShortensRetryAfter) {
  std::set<Duration> backoffs;
  std::set<Duration> requested_delays;
  for (uint64_t client = 0; client < 200; ++client) {
    RetryPolicy policy(options);
    requested_delays.insert(policy.schedule_retry(start, combine_keys(client, 0), 2s) - start);
    backoffs.insert(policy.schedule_retry(start, combine_keys(client, 1)) - start);
  }
  EXPECT_GT(backoffs.size(), 190U);
  EXPECT_GE(*backoffs.begin(), 10ms);
  EXPECT_LE(*backoffs.rbegin(), 20ms);
  EXPECT_GE(*requested_delays.begin(), 2s);
  EXPECT_GT(*requested_delays.rbegin(), 2900ms);
  EXPECT_LE(*requested_delays.rbegin(), 3s);
}

TEST(RetryPolicy, ClampsRetryAfter) {
  EXPECT_EQ(RetryPolicy(options).schedule_retry(start, 0, Duration::max()), start + 60s);
  EXPECT_EQ(RetryPolicy(options).schedule_retry(start, 0, -1s), start);
}

TEST(RetryPolicy, BudgetBoundsAClientWhoseConnectionsSucceedAndFailAtOnce) {
  RetryPolicy policy(options);
  int attempt_count = 0;
  for (Instant now = start; (now = policy.schedule_retry(now, 0)) <= start + 20s; ++attempt_count)
    policy.record_success();
  EXPECT_EQ(attempt_count, 30);
}

TEST(RetryPolicy, HedgesShareTheBudgetAndLeaveTheDeadlineAlone) {
  RetryPolicy policy(options);
  for (int index = 0; index < 10; ++index) EXPECT_TRUE(policy.try_hedge(start));
  EXPECT_FALSE(policy.try_hedge(start));
  EXPECT_EQ(policy.get_hedge_time(start), start + 1s);
  EXPECT_EQ(policy.get_attempt_deadline(start), start + 1s);
  EXPECT_EQ(policy.schedule_retry(start, 0), start + 1s);
}

TEST(RetryPolicy, AttemptTimeoutCountsFromTheLastProgressAndGrowsWithTimeouts) {
  RetryPolicy policy(options);
  for (const Duration expected : {1s, 2s, 3s, 3s}) {
    EXPECT_EQ(policy.get_attempt_deadline(start + 5s), start + 5s + expected);
    policy.record_timeout();
  }
  policy.record_success();
  EXPECT_EQ(policy.get_attempt_deadline(start), start + 1s);
}

}  // namespace
}  // namespace tracksplit
