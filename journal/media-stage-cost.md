# The cost of real media stages

## Problem

A 720p channel took 1.4 cores, 1.3 of them in the stages, and 1080p60 did not reliably run in real time. Admission
reserved the 720p cost for every picture size. The profile of `face_blur` was 36% x264, 25% OpenCV's cascade and 10%
`cv::resize`. `captions` and `translate` each ran the same recognizer on the same audio.

The machine was shared (load average 15 to 140 on 32 virtual cores, no cycle counters), and the same work varied by up
to 50% between runs. Only figures from adjacent or simultaneous runs are compared below.

## Result

`tools/media_bench/measure_channels.py`, e2b17e8 and the new stages alternately on 18 cores. Channels per core:

| Clip | Channels | Before | After |
| --- | --- | --- | --- |
| 360p30 | 12 | 0.92, 0.95, 0.94 | 1.63, 1.66, 1.66 |
| 720p30 | 10 | 0.65, 0.71, 0.69 | 1.05, 1.20, 1.09 |
| 1080p60 | 4 | 0.33 once; two runs invalid, with 4,736 and 1,272 fallback units | 0.43, 0.43, 0.44, no fallback |

720p60 ran once, before the last change to the detector: 8 channels at 0.72 per core, no fallback.

| Change | Its own gain at 720p30 |
| --- | --- |
| AVX2 cascade | 12.9 to 18.9 ms per detection became 2.1 to 3.2 |
| Halving and interpolating instead of `INTER_AREA` | 1.3 to 2.2 ms per detection became 0.2 to 0.3 |
| `cv::sum` instead of `INTER_AREA` for the blur | Removed a loop that took 9% of the stage's samples |
| x264 `ultrafast` with CABAC and deblocking | 16.5 to 17.8 ms per frame became 14.3 to 15.3 |
| One slice thread instead of two | None above the noise (13.7 to 15.6 ms with two) |
| Detection in every frame instead of every 90 ms | A cost: 12.0 to 12.7 ms became 14.3 to 15.3 |
| One recognizer, and Apertium kept running | `captions` and `translate` took 0.52 cores; with `transcribe` they take 0.22. About 0.2 of that is the second recognizer |
| `-wbeam 1e-15` | About 15% of the recognizer alone; within the noise in the cluster |

The stage is now 1.1 to 1.5 times the sum of its library calls. The next gains need another encoder or speech model.

## Detection

A window survives few of the cascade's 139 stumps, and OpenCV evaluates each window alone. `LbpCascade` keeps the integral
image modulo 2^16, so one AVX2 register holds 16 neighboring windows, and looks patterns up with byte shuffles. Its
scores are rounded in favour of acceptance, so it finds every window that OpenCV finds: 813 against 785 on 100 frames,
none missing. Half of what remains is OpenCV's scaling and integral images.

`measure_coverage.py` counts the frames with a visible face in 16 clips of 300 frames. "Changed" is the share of pixels
that the blur alters in the benchmark's clip and in a street scene.

| Variant | Visible frames | Changed |
| --- | --- | --- |
| Before: OpenCV every 90 ms | 200 | 15.4%, 1.7% |
| AVX2 every 90 ms | 201 | |
| Every frame | 89 | 23.7%, 3.6% |
| Every frame, merging only similar regions | 90 | 22.9%, 3.6% |
| The same, holding a detection from a single frame for 200 ms instead of 600 | 121 | 17.8%, 1.9% |
| That short hold, and windows shifted by a pixel between frames | 35 | 18.6%, 1.9% |
| **Shifted windows, every detection held for 600 ms** | 7 | 22.2%, 4.3% |

The needless blur showed only when a frame was looked at: every measure until then rewarded it. The short hold removed
most of the increase and matched or beat the old stage on every tuning clip. But on a backlit webcam recording that was not used for
tuning, it left 230 and 134 of 249 frames visible (small and enlarged), against 211 and 175 before. The full hold gives
223 and 97, so it stayed, although the small case is still 12 frames worse than before. Most of the 89 frames were a
still face that fell between two windows; shifting the windows costs nothing.

A new lease used to forget the regions of its predecessor. It now examines the last 600 ms of its replay.

## Encoder

ffmpeg alone, 240 frames of 720p at 2.8 Mbit/s, three runs. PSNR in dB and SSIM.

| x264 | ms per frame, benchmark clip | Benchmark clip | Animation | Street, fixed camera |
| --- | --- | --- | --- | --- |
| `superfast`, two slices (before) | 9.1 to 9.3 | 44.9, 0.9882 | 48.7, 0.9928 | 44.5, 0.9860 |
| `ultrafast` | 4.4 to 5.4 | 46.2, 0.9866 | 47.0, 0.9880 | |
| With deblocking | 4.5 to 5.4 | 46.8, 0.9887 | 48.2, 0.9914 | |
| **With deblocking, CABAC and 8x8** | 5.8 to 6.7 | 47.1, 0.9892 | 48.8, 0.9920 | 44.1, 0.9813 |
| The same with a fixed quantizer | 4.5 to 5.3 | 46.6, 0.9885 | 48.5, 0.9917 | |

The street scene loses a little; through the whole stage it fell from 44.9 to 43.7 dB, while the benchmark's clip rose
from 44.5 to 46.8. Adaptive quantization or `subme=1` recovered under half of that SSIM for up to 1 ms. A fixed quantizer
saves the rate control's analysis, but has no bitrate limit.

## Speech

Tuning the search mostly traded accuracy for time. Errors in 237 words (71 read, 37 of commands, 129 synthesized), and
the real-time factor on the read speech:

| PocketSphinx | Errors | Factor |
| --- | --- | --- |
| `-maxhmmpf 3000` (before) | 49 | 0.12 to 0.22 |
| **With `-wbeam 1e-15`** | 50 | 0.10 to 0.16 |
| With `-wbeam 1e-15 -maxhmmpf 2000` | 53 | 0.08 to 0.10 |
| With `-wbeam 1e-15 -pl_window 2 -pl_weight 6` | 64 | 0.07 to 0.08 |
| With `-ds 2`; with `-topn 2` | 55; 54 | 0.16; 0.18 |

`denoise` raises the errors on the clean read speech from 23 to 31.

So speech is recognized once. A track has one input, and `translate` needs both audio and text, so the text travels in
an AAC data stream element, which stays playable in a fallback. Recognizing inside `denoise` would have saved a track,
but put every language behind PocketSphinx. The extra stage adds 600 ms to the last deadline of a translation (2.5 s),
which applies only when its processors are silent and no other has room.

`apertium -z` holds each answer until the next request, so the stage runs the mode's pipeline itself. The first version
hung, because that pipeline inherited eSpeak NG's input pipe.

## Picture size

`ChannelRequest` is stored in logs and in etcd, and its encoding has no optional fields. The size therefore travels as a
suffix of the pipeline's name, which changes no format. 5 ms plus 11 ms per megapixel fits the three measured sizes
within 8%.
