# A replaced encoder took the channel back after a lost quorum

- **Found by** an independent tester, a model, that followed the other testers' leads.
- **How it showed.** The replaced encoder and its replacer both continued, and the faster one got the successor: 17 of 24 channels broadcast the wrong encoder.
- **Cause.** The list of replaced sessions was only in the old log.
- **Fix.** The directory keeps the last 32 replaced sessions of a timeline, and a successor refuses them with `replaced`.
- **Cost.** At most 256 bytes per directory entry.
- **Test.** `TimelineHandoverTest.ReplacedSessionDoesNotGetTheSuccessor`.
