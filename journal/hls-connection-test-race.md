# `player.chromium.hls` counted polls as blocking reloads

**How it showed.** One whole run counted 6 blocking playlist reloads against the limit of 3.

**Cause.** The test's script exempts a reload that follows a poll, which it recognizes by wrapping `Response.text`. It was installed while four players were polling, so it missed the polls whose text was already being read.
With each `text` delayed by 200 ms, 4 of 6 runs failed, with counts of 4 to 10.

**Change.** The script is installed while there is only one player, which does not poll, and the count starts where it did. With the same delay, 6 of 6 runs pass. The limit and the workload are unchanged.
