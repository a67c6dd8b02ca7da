# Faces that enter from the side, and a blur stage without enough CPU time

## Entering faces

**Problem.** BlazeFace needs about 70% of a face. At 500 pixels/s, a face of 200 pixels was recognizable for 200 ms, a backlit one for 400 ms, and at
150 pixels/s for 800 ms.

| Option | Result |
| --- | --- |
| Delay the picture, and extend each detection backwards | Rejected on paper: 200 to 800 ms of latency for every channel, and no bound for a slow entry |
| Mirror the border, so that half a face looks whole | Rejected on paper: it cannot cover the first frames, and costs a scan per frame |
| Cover new skin-coloured or dark cells at the border, against a running mean of each border | Covered every entry, but blurred 21% of the picture in a pan over a city, 9% in a pan over wood, and 8% with camera shake |
| The same, shifting the mean with the camera (phase correlation), and requiring solid objects | 0%, 0% and 0.8%; 0% on real handheld footage. **Chosen.** It adds about 1.3 ms per frame |

Wrong guesses: ending an entry when it had filled its band exposed the backlit face for three frames, so it now lasts 300 ms longer. Counting every dark
cell as possible skin blurred moving grey bars. A face that appeared in a cut started entries along its outline, so a cut now resets the mean.

The sample is small: two heads, pasted over two backgrounds, judged by eye and by `EnteringFace`. No real person walked in.

## Shedding frames

**Problem.** A stage that is slower than real time misses a deadline and loses its lease. Its successor has to start and replay a group of pictures on an
equally busy processor, so it fails too.

One 720p30 channel whose stage needed 1.2 cores on a busy machine, with both video processors pinned to one core, for 20 s, once each:

| CPU time | Withheld before | Withheld after | Pictures per second after |
| --- | --- | --- | --- |
| One core | 89% | 0 | 18 |
| Half a core | 100% | 0 | 7 |
| A quarter | Not run | 68% | |

The first version encoded the previous picture again. I expected that to be nearly free, but three encoders and the scaling took 45% of a processed frame.
A shed frame is now a frame that skips every macroblock, so only decoding remains, which is 10%. Lowering the size was not built: it restarts
the encoders, changes the HLS header, and saves no decoding either.

x264 derives the picture order from `frame_num`, for which H.264 does not allow two non-reference frames in a row. The first repeat frames broke that rule. They are now
reference frames, and the encoder adds their count to the `frame_num` of its later slices. That needs a single reference picture, which the presets from `faster` on would exceed.
x264 writes explicit picture orders only with B-frames or interlacing, and a keyframe after each repeat would cost the CPU time that is missing.

The stage estimates its lag from its own clock, and resets it whenever its input is empty. One stall counts for at most a fifth of the threshold, so that a
brief pause of the machine costs no picture.
