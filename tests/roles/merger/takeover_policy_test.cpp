#include "roles/merger/takeover_policy.h"

#include <gtest/gtest.h>

namespace tracksplit {
namespace {

/// Both encoders send a slide every 5 s, the backup 2 s later. Returns the time of the takeover.
std::optional<Duration> find_takeover_time(Duration hang_time) {
  TakeoverPolicy policy{Instant()};
  for (Duration time{}; time < 60s; time += 100ms) {
    const bool is_slide = time % 5s == 0s && time < hang_time;
    policy.record_unit({.flags = is_slide ? uint8_t{0} : unit_flags::repeated}, Instant(time));
    if (time % 5s == 2s) policy.record_backup_input(Instant(time));
    if (policy.allows_takeover(Instant(time))) return time;
  }
  return std::nullopt;
}

TEST(TakeoverPolicyTest, HealthySlidesKeepTheChannel) { EXPECT_EQ(find_takeover_time(60s), std::nullopt); }

TEST(TakeoverPolicyTest, RepetitionsOfAHangingEncoderDoNotKeepTheChannel) {
  EXPECT_EQ(find_takeover_time(21s), 27s);
}

TEST(TakeoverPolicyTest, TakeoverWaitsForTheFailoverOfALinkWithALongerTimeout) {
  const TakeoverPolicy policy(Instant(), {.silence_timeout = 1s});
  EXPECT_FALSE(policy.allows_takeover(Instant(2s)));
  EXPECT_TRUE(policy.allows_takeover(Instant(2100ms)));
}

// The gateway discards a backup's frames after 1.5 s beside a session that is not silent.
TEST(TakeoverPolicyTest, SessionIsSilentBeforeALongerTimeoutEnds) {
  const TakeoverPolicy policy(Instant(), {.silence_timeout = 1s});
  EXPECT_FALSE(policy.is_session_silent(Instant(599ms)));
  EXPECT_TRUE(policy.is_session_silent(Instant(600ms)));
}

TEST(TakeoverPolicyTest, SilenceIsAnnouncedBeforeTheTakeover) {
  const TakeoverPolicy policy{Instant()};
  EXPECT_FALSE(policy.is_takeover_near(Instant(100ms)));
  EXPECT_TRUE(policy.is_takeover_near(Instant(200ms)));
  EXPECT_FALSE(policy.allows_takeover(Instant(599ms)));
  EXPECT_TRUE(policy.allows_takeover(Instant(600ms)));
}

}  // namespace
}  // namespace tracksplit
