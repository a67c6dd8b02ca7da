# A hung audio stage that may answer in bursts stalls its outputs (open)

- **Found by:** A developer, a model, as a cost of [supporting such stages](bursty-stages.md).
- **How it shows:** A stage that declares 5 s hangs, and its outputs are silent for 5 s.
- **Why the leader cannot fix it:** Until the declared latency has passed, a hung program and one that collects a sentence send the same messages: none, on a responsive processor. A hedge hangs or waits on the same input.
  Any earlier deadline therefore discards the sentences of a healthy stage. That was the rule before, and [half of all units fell back](bursty-stages.md).
- **What hides it:** A [sentence stage](delayed-languages.md), whose output is delayed by its latency, or a playout delay. Both make viewers later by that time.
  For the same reason HLS delays the original language too: a player has one position in all renditions, and one that changed to a later language would wait at the end of its playlist.
- **Test:** The expected failure `KnownStallTest.HungStageThatMayAnswerInBurstsFallsBackInTime`.
