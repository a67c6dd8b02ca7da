# Languages that run behind the original

**Problem.** A stage that answers in sentences paused its outputs for each one, unless a playout delay held back the whole channel.
A processor failure lost the sentence in progress.

## Decisions

| Question | Chosen | Rejected on paper |
| --- | --- | --- |
| Which stages | Those that declare `max_replay_ms` | Every stage above 2 s: a released pipeline with generous limits would gain a delay of their sum |
| The time for a replay | Declared | The whole latency again: a successor gets the sentence at once, so 7 s would be spent where 2 s suffice |
| Where the delay is | A release time per output at the edge | At the leader: a new leader would have to rebuild what was held, and its election would show as a gap |
| Where a sentence is collected | At the leader | At the processor: it can fail while it sends |
| The replay point | A count in each decision | The watermark alone: in continuous speech, a voice-over always has the next sentence pending |
| A planned move | A replay from the watermark, while the holder's results wait | A warm second lease: its translation and timing differ |
| HLS | All renditions at the longest delay | Each at its own: a player has one position, and the playlists would hardly overlap |

## What failed

| Observation | Cause | Change and result |
| --- | --- | --- |
| 5 of 600 seeds of the profile `sentences` stalled for 2 to 4.5 s | A delayed viewer moved to an edge without the channel, which waited for the leader's busy disk | Replicas cache the delay too: 0 of 600 |
| 143,130 frames were attributed to late processing | The leader measured its slowest output, which is bursty | It measures the fastest one: 1,521 |
| 72 fallbacks in a stream whose first sentence outlasted the declared latency | Only a holder's sentence was split | A candidate's is split too. The test's latency also changed, so the gain is not measured alone |
| Delayed viewers had unannounced gaps of up to 10 s after a suspension | The notice came 11 s before the gap | It is delayed with the output. No test isolates this |

## The scenario

`sentence_languages` has 100 channels with an original and four languages that run 11 s behind it, and eight faults of processors and mergers.
All runs shared the machine with other work. The time for which the load generator was paused, of 92 s, shows how much.

| Cores | Generator paused | Longest gap | Fallback | Violations |
| --- | --- | --- | --- | --- |
| All, at the lowest priority | 0.3, 0.02, 0.05 s | 195, 185, 153 ms | 0 | 0 |
| The same | 2 s | 308 ms | 0 | 0 |
| The same, starved | 40, 7 s | 9.7, 11.7 s | 0.22%, 0.08% | 606, 455: refusals, suspensions and stalls |
| 4, five runs | 17 to 26 s | 475 to 1,111 ms | 0 | 0 |
| 4, before the changes above | Not recorded | 10.6 s | 0.05% | 284: suspensions and stalls |
| 4, without sentences | 16 s | 1,107 ms | 0 | 0 |
| 4, at 15 frames/s and 60 ms packets | 2, 6, 12, 9 s | 198, 296, 475, 1,335 ms | 0 | 0, 0, 0, and 31 of unrecorded kind |

In the first row, p99.9 of the added delay was 25 to 58 ms over all outputs, the original included.

## The example in a browser

`http_dub` with the bundled recognizer and the mock service played in Chromium while the processors of `transcribe` and `dub.es` were killed.
All 11 sentences appeared once as subtitles, from their first word to their last, with recognition errors. That was one run.

`tests/player/dubbing_test.py` replaces the recognizer by numbered words, and also plays HLS. It passed 3 of 3 on four cores, and 5 of 10
with four copies on those cores. Those failures were missing subtitles, a late original and a start timeout. They were not traced; the likely
cause is a starved player that skips ahead.

## Limits

- A voice-over still follows its original by the sentence and the service's latency. The delay is not used to move it earlier.
- A lost quorum leaves the undecided sentences to the salvage. Live viewers of delayed outputs had gaps of up to 11 s in the simulator.
