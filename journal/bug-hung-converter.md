# A hung converter stalled its channel for 60 s

- **Found by:** an independent tester, a model, who followed other testers' leads.
- **How it showed:** after SIGSTOP to an audio converter, audio and video stopped, and a minute later the encoder was refused.
- **Cause:** nothing limited the wait for a result.
- **Fix:** a converter is replaced if it has neither run nor been runnable for 600 ms, if one request takes far more CPU time than its reservation allows, or after 30 s. A plain timeout was rejected, because it would kill converters that are only starved. `channel inspect` reports the restart.
- **Cost:** the frames that the converter held were lost, until [a later fix](bug-converter-failure-loses-frames.md).
- **Test:** `ConversionTest.HungConverterIsReplacedAndReported`.
