# Audit of two payload copies, recordings and restores

The tester is a model that wrote none of the audited code. It listed the manual's promises, and checked what clients sent and received against them.

A run had 19 nodes on loopback with TLS and playback tokens, and 14 RTMP broadcasts of 50 s whose pictures show their index. Eight were recorded, two of those with a playout delay. Native viewers
watched throughout, a client posted cues with idempotency keys, and further viewers read each broadcast from its first bundle at the end. The faults:

- Both payload holders killed, erased, paused or partitioned, alone or with the recorder's edge.
- All three mergers killed, alone or with that edge.
- All coordinators erased or rolled back just after a stop, a revocation and changes of shows, with an erased edge and both holders killed meanwhile.

## Results

In 27 runs, no viewer got a unit or a cue twice or out of order, or lost one without `UnitsLost`. No stop, revocation or show was forgotten.

| Defect | Cause | After the fix |
| --- | --- | --- |
| A recording repeated up to 1.8 s of all tracks, if its edge failed with all three mergers | The replayed frames were withheld, so the next recorder's segments had other boundaries | No overlap in 16 recordings |
| Complete recordings reported a gap of 10^12 s | The recorder counted the part of a lost range that it had received | Gaps of at most 2 s, only in delayed shows |
| Readers of an archive waited 10 s or more, and one lost 4.6 s | An idle merger served only one chunk | Three runs without a violation |
| Such readers lost video up to the next keyframe at an earlier cut | The archive was read without the reference frames | The same three runs |

After the first fix, one recording still listed two cues twice; the audit ended before a fix of that could be checked. Thirteen viewers that read at full speed reached an edge's `max_replay_count` of 256, and succeeded on a retry.

## Wrong guesses

- Video stayed withheld after a takeover. The test's pass-through stage was at fault: it cannot start between keyframes. Later runs used `face_blur`.
- `UnitsLost` named units that the viewer had. The protocol allows that.

## Limits

The machine was overloaded, and the clients themselves paused for seconds. So the runs say nothing about delays, and their check that a playout delay never ends early is weak. RTMP has no acknowledgements, so the expected output
was every frame of the clip. Ingest failures, live HLS, browsers, S3, pushes and the content of clips were not tested. The harness is not in the repository.
