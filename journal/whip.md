# Publishing from a browser

## Problem

A seller needed an RTMP or SRT encoder. A phone's browser can send only WebRTC, whose packets get lost, whose tracks
have unrelated timestamps, and whose sender picks its own bitrate and keyframes.

## Decisions

| Question | Chosen | Alternative |
| --- | --- | --- |
| The stack | ICE-lite, OpenSSL's DTLS and libsrtp2, on the gateway's thread | libdatachannel is not packaged. GStreamer's webrtcbin needs sockets and threads for each session. Neither was built |
| When to admit | At the offer, for 720p30, so that a refusal is a 503 | After six frames, as for RTMP: the answer has gone by then. A live channel still does that, so that a failed handshake cannot take it over |
| Timestamps | Audio keeps its sample count, and video slews to it by the sender's reports | The gateway's timeline, which removes a step of one source, and would thereby undo each correction |
| Reconnects | A new session races the old one after 600 ms without feedback | The browser's own connection state takes seconds. An ICE restart needs the same ingest; the server supports it, and the page does not need it |
| Lost audio | NACK, and silence after that | Opus FEC needs libopus in the converter. Not built |
| Frames during a repair | Each track waits only for its own packets, for 600 ms | A fixed jitter buffer would delay every frame |

## What failed

- At a round trip of 80 ms, Chromium scaled down to 360p before it had connected, and had reached only 540p after 40 s,
  although it had estimated 3.8 Mbit/s. A start bitrate alone did not help. Keeping the size for the first 2 s gave 720p from the start.
- A starved Chromium drops audio samples. With its reports 5 s apart, skew grew in a sawtooth to 366 ms. Audio reports are now requested
  every 250 ms. With 3% of the samples missing, the simulated sender then stays within 20 ms.
- As the DTLS server, ffmpeg 9 does not repeat a lost last flight, and hangs. As the client it recovers.
- In one run with 5% loss, on starved cores, ffmpeg's video did not come through for 8 s while its audio did. The cause was not found.
- After a change of address, Chromium on Linux waits 2 s before it uses the new one, so that reconnect took 2.3 s.
- When the link dropped to 700 kbit/s, the picture froze for 1.8 to 2.3 s (4 runs). The 600 to 900 kbit of retransmissions occupied the link for a second, came too late, and made
  Chromium lower its encoder's target to 110 kbit/s. Once most pending packets are missing in four gaps or more, the ingest now asks for a keyframe instead: 0.9 to 1.4 s (6 runs).
  The first version took a frame's reordered packets for congestion, so a packet must be missing for 20 ms.
- That test reported the freeze as a skew of 200 to 276 ms, because it read the phase of the repeated picture. Its limit on the time between frames did not see the freeze at all.
- On two shared cores, Chromium encoded 9 frames/s of VP8 at 720p, and took 20 s to scale down. The page now does that itself, and had 30 frames/s at 360p after 4 s (one run each).
  The timed source's own delay in a busy page had added about 25 ms to the skew of such runs.
- In a network namespace with only loopback, Chromium needed four sessions and 7 s to connect. With one more interface it needed one session.

## Measurements

One run each unless stated, without TLS, with the whole cluster, the encoder and the viewer on three cores of a shared machine.
Skew is read from the HLS output, and includes the error of the test's source.

| Case | Result | Steal |
| --- | --- | --- |
| ffmpeg, 10 minutes | 2.3 Mbit/s, no lost frame, skew 1 to 4 ms | 0 |
| ffmpeg, 5% loss each way, 80 ms, 60 s | 2.4 Mbit/s, no lost frame, skew 1 to 16 ms | 29% |
| Page, 33 s | 720p, a target of 2.5 Mbit/s, skew 10 to 17 ms | 4% |
| Page, 5% loss each way, 80 ms, 44 s and 22 s | A target of 2.5 Mbit/s, at most 69 ms between frames, skew 2 to 17 ms | 0 |
| Page, 10 minutes, twice, with reports every 5 s | Within 40 ms for 5 minutes, then to 366 ms at a load of over 100 on 32 cores; to 350 ms in a run at that load | 10% in the first |
| Page, 200 s, with reports every 250 ms, at a load of 130 | 21 frames/s. 81 beeps fell among black frames of the starved processor; the other 121 had a skew of -56 to 54 ms, 5 of them beyond 40 | 25% |
| Page live again after a killed, frozen or drained ingest | 0.91, 0.79 and 0.21 s; 1.42 s after a kill at 80 ms | 0 |
| 21 sessions of 2.4 Mbit/s, 20 of them backups | For each, 0.006 cores in the ingest and 0.015 to convert Opus; the live one lost no frame | About 30% |
| "Go live" to a viewer's first picture, default pipeline | 10.7 s, of which 3.0 s to connect, at a load of 120. Not measured on an idle machine | About 30% |

`tests/media/whip/measure_show.py` repeats the last two.
