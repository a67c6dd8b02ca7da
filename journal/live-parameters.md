# Changing stage parameters during a broadcast

A shop changes the price in its overlay many times per show. A mistyped value must not black out a private video track.

| Option | Why not, or why |
| --- | --- |
| A new message in the stage protocol | Instant and needs no second lease, but programs on protocol 1 would not get it, and a program that crashes on the value is the one on air. Not built |
| Check on a processor, then write the directory | A program on protocol 1 can be checked only by feeding it media. Not built |
| Write the directory, then move | The move fails harmlessly, but the next failover would use the bad value. Not built |
| Announce, move, then confirm | Works with every program, and the value is proven on real frames first. Chosen |

The log does not record parameters. A processor names the version that a lease runs with in `LeaseAccepted`, so a new leader
knows what its inherited holder uses. One rule then covers applying, withdrawing and failing over: a holder with other
parameters than the desired ones moves.

With `face_blur` at 360p on a busy machine, `channel set` returned in 0.28 s, and in 0.16 s for a rejected value, with no fallback.
In the simulator the longest gap stays under 100 ms. The cost is one extra keyframe.

The second lease at first needed a reservation of its own, so in a full pool that had lost a node the command blocked until its
timeout. It now runs beside the holder if no processor has room. It only decodes until the holder hands over, so the processor
does the stage's work twice for the frames in flight alone. The simulator test has no fallback and no gap of 200 ms.
