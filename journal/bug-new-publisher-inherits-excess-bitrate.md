# A new session was refused for the bitrate of its predecessor

- **Found by:** An independent tester, a model, who reviewed the fix of [the bitrate limit](bug-bitrate-limit-resets-on-resume.md).
- **Symptom:** After a session of 1.6 s at six times its token's limit, the next one was refused at 720 of 1,000 kbit/s, and the show ended.
- **Cause:** One measurement covered all sessions of a channel.
- **Fix:** Each session is judged by its own units. The channel's measurement only lets an excess of over 4 s count before the session is 2 s old.
- **Cost:** Sessions that each stayed within that burst [escaped the limit](bug-short-sessions-escape-bitrate-limit.md).
- **Test:** `SessionRateTest`, whose first test was seen to fail without the fix.
