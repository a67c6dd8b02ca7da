# Stages that answer in sentences

**Problem.** An audio stage that declared 11 s and held 5 s of every 8 s fell back for half of its units, without any failure. The leader judged
it by its recent latency, which is 20 ms between sentences. It hedged at the start of each sentence and ended the lease 1.4 s later,
so it never measured a whole sentence.

`sentence_stage_test.cpp` runs such a stage, as the translation or before it, with and without 2 s of start-up.

| Case | Fallback units before | After |
| --- | --- | --- |
| 68 s without a fault (3,400 units) | 1,467 to 1,822, with 7 to 32 lease offers a minute | 0, and no offer |
| A 150 ms pause of its processor in mid-sentence | 239 to 600 | 0 |
| A new leader in mid-sentence | 158 to 243 | 0 |
| The next stage's processor fails as a sentence ends | 588 | 0 |

The figures before the change include the sentences that were lost anyway. The changes were measured only together.

**Decision.** An audio track is *bursty* if its stage declares more than 2 s.

- No latency within the declared one counts against it. Heartbeats still show a dead processor: a hedge starts on suspicion, and
  units fall back once the processor counts as failed.
- The tracks after it get 300 ms from the arrival of a held sentence. Their deadline counts from admission, and had long passed.
- The coordinator reports no stall while the log commits and every track keeps its declared latency.

| Rejected on paper | Reason |
| --- | --- |
| Learning the peak for longer | The first sentence, and any longer one, is still lost |
| Trusting the declared latency of every stage | Hedges on measured latency are what hides a slow processor, and video stalls every language |
| Hedging each sentence, without ending the lease | It doubles the requests to the service |

**Costs and limits.**

- A bursty program that hangs on a live processor is noticed only after its declared latency, and its outputs wait that long.
- Without a playout delay, its outputs pause for each sentence, and a dead processor turns the sentence in progress into marked fallback.
  A playout delay of 12 s hides both, but delays every output of the channel. A [sentence stage](delayed-languages.md) has a delay per output.
