# Queued caption lines were not sent when an encoder disconnected

- **Found by:** A developer, a model, as the remainder of [the same bug at a clean end](bug-queued-captions-lost-at-end.md).
- **How it showed:** The stage answered its last unit after 400 ms without input. The end came later, and no result was left to carry the lines.
- **Fix:** At that pause, the last result gets all queued lines, and asks a successor for no replay of them. A line whose speech is still to come is repeated with it, if the broadcast continues.
- **After a stage that answers in bursts,** a pause of the input is normal, and flushing at each would cut the reading time of most sentences. Only the leader can tell the two apart. It sends `PauseLease` when no unit
  has arrived for 300 ms and the lease has all earlier ones. The processor passes that on only to a program that has requested it.
- **Cost:** After any pause of 400 ms, a backlog appears as one caption of several lines, which can precede their speech. One message per pause and track with bursty input.
- **Limit:** If the notice takes over 100 ms, or the processor runs an earlier release, the stage answers its last unit without the lines.
- **Tests:** `CaptionPauseTest`, and `LeaseTableTest.LeaseWithBurstyInputLearnsOfAPauseOnceItHasAllUnits`. Both were seen to fail.
