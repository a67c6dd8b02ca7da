# A publisher removed the settings of `channel create` by waiting for 60 s

- **Found by:** It was a known limit of [the earlier fix](bug-created-settings-shed-by-publisher.md).
- **Symptom:** A stream that started over 60 s after the previous one had no playout delay.
- **Cause:** The settings lived in the name's last entry, which was removed then, or as soon as a later start began, even one that failed.
- **Fix:** An expired entry whose settings restrict a publisher stays until a later incarnation has started, or an operator ends or stops the channel. It holds no log and reserves nothing.
- **Cost:** Such names stay listed as ended. Beyond 10,000 of them the oldest is removed with an event, so that a backend that creates a name per show cannot fill the directory.
- **Test:** `BroadcastConfigTest.OperatorsSettingsOutlastStreamsUntilTheOperatorEndsThem` and `OperatorsSettingsOutlastAnInterruptedBroadcastAndAFailedStart`, both seen to fail without the fix.
