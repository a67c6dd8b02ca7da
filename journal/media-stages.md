# Real media stages

## A process per lease

Nodes that carry no real media must not load FFmpeg, OpenCV or PocketSphinx; a decoder that reads publishers' input can
crash; and users need an interface for their own models. A loadable module solves only the first. One mechanism solves
all three, so the bundled stages use the same program interface as a user's stage, and the module was not built.

The cost is the start: the first result takes 0.03 to 0.04 s for the audio stages and 0.11 s for video, or 0.29 to 0.32 s
with a replay of 59 frames at 720p. That is within the failover budget, so there is no pool of idle programs. In a local
cluster with an RTMP source with B-frames, killing the video processor gave a gap of 256 ms and no raw frame; killing
the noise remover's processor gave 75 ms.

A speech model loads and decodes on a second thread, and the stage answers each packet with whatever text or speech is
ready. Recognition in line would have put the model's load and each utterance's end in front of the audio output.

## Face detection

[face-detector.md](face-detector.md) replaced the cascade of this section.

The first version used the Haar cascade at 480 pixels on every third frame, in one thread with the codecs. It needed
35 ms per 720p frame, more than the frame time; 14 ms of that remained with the detector reduced to 64 pixels.

Cascades at a scale step of 1.2 with one neighbour, one run each on a loaded machine. "Crops" are the 100 faces of
scikit-image's subset of Labeled Faces in the Wild, enlarged from 25 to 150 pixels. The other columns are one portrait at
nine rotations from -20° to 20°, by face size in a 720p picture.

| Cascade | Detection size | ms per run | Crops | 64 px | 80 px | 120 px | 200 px |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Haar alt2 | 320 | 31 | 93 | 0 | 6 | 6 | 8 |
| Haar alt2 | 480 | 68 | 98 | 5 | 5 | 8 | 8 |
| Haar alt2 | 640 | 85 | 99 | 7 | 8 | 8 | 7 |
| Haar default | 480 | 68 | 97 | 5 | 7 | 8 | 8 |
| LBP | 320 | 9 | 85 | 0 | 1 | 4 | 7 |
| **LBP** | 480 | 23 | 96 | 2 | 4 | 6 | 8 |
| LBP | 640 | 36 | 98 | 4 | 5 | 8 | 6 |
| LBP improved | 480 | 22 | 26 | 0 | 0 | 0 | 5 |

LBP at 480 finds nearly as many large faces as Haar in a third of the time, and fewer small ones. With it a frame takes
26 to 27 ms of CPU time, and with the encoder on a second thread 16 to 18 ms of wall time. The x264 presets `ultrafast`
and `veryfast` changed the CPU time by -3 and +6 ms against `superfast`.

## Codec delay

FFmpeg's AAC encoder adds one packet of priming and holds one more back; the noise suppressor delays by one
packet. Every delay is thus a whole number of packets, and the stage discards that many instead of shifting
timestamps. The tests splice results with raw packets and with another lease's, and find a lag of 0 samples.

Look-ahead would strand the last packets whenever a publisher stalls, so after 400 ms without input an audio stage pads
with silence and later discards the padding's packets.

## Reordered pictures

FFmpeg's H.264 decoder holds the last pictures of a stream with B-frames, so a pause made them fall back to black. A flush
returns them but drops the reference frames. A packet with only an end-of-sequence unit returns one and keeps them. The
stage sends one after every frame, and orders the pictures itself by their known presentation times.

The same decoder keeps the previous range and colours when a new parameter set omits them, so it is opened again for each
new one. The deinterlacer needs the next picture, which may be seconds away; it gets the current one twice.

## Recognition before noise removal

Word errors in 71 words of read speech, for three delays of the same recording. Noise is by its amplitude.

| Noise | Before `denoise` | After |
| --- | --- | --- |
| None | 25, 26, 25 | 27, 33, 31 |
| Brown 0.03 | 26, 26, 27 | 31, 26, 35 |
| Pink 0.01 | 25, 30, 26 | 26, 25, 31 |
| Pink 0.03 | 28, 34, 29 | 28, 25, 35 |
| White 0.01 | 31, 29, 36 | 28, 23, 40 |
| White 0.03 | 47, 60, 47 | 37, 35, 45 |

The totals are nearly equal, 577 and 561. A studio or a phone rarely delivers loud hiss, so the default recognizes the
source. That also shortens the translated chain by one stage and one AAC generation; `translate` removes the noise itself.

## Music

SpeexDSP estimates the noise of each frequency from its minimum over time, so it took every sustained note for noise, and chords
lost 11 dB in the default output. Its interface cannot limit that estimate.

| Option | Result |
| --- | --- |
| Bypass SpeexDSP while what it removes consists of peaks | A window of 4,096 samples took speech for notes, and one of 2,048 took a bass note for hum. Noise returned for 3 s each time. |
| Take the notes out before SpeexDSP, and add them again | Not built. It delays all audio by another packet. |
| No noise removal in the original output | Not built. Most viewers would lose it. |
| A Wiener filter whose estimate leaves out peaks, and notches for hum | Chosen. It has the same delay, and costs the same 60 to 90 µs per channel and packet. |

Speech is 25 s of LibriVox from `pocketsphinx-testdata`; the recorded music is the first minute of the three tracks of
`frozen-bubble-data`. The quantile over time (1/16) was chosen on these inputs. All values are in dB.

| Input | Measure | SpeexDSP | Wiener filter |
| --- | --- | --- | --- |
| Clean speech | Signal to error | 18.9 | 19.8 |
| Speech 11 dB above white noise | The same; noise in a pause | 16.3; -14.3 | 16.5; -14.6 |
| 10 dB above pink noise | | 12.9; -11.8 | 12.9; -13.0 |
| 10 dB above brown noise | | 12.0; -13.9 | 11.6; -13.2 |
| 11 dB above 100 Hz | | 13.0; -15.0 | 14.8; -14.6 |
| Six synthetic notes and chords | Median level | -11.6 to -15.0 | 0.0 to -0.7 |
| Recorded music | Level of the worst second | -4.2, -8.2, -5.7 | -1.9, -0.8, -2.7 |

Fixed notches cut the fundamental of a male voice, and left clean speech at 13.3 dB, so each now removes only its steady part.
A quantile of 1/8 took 6 dB from dense music, and the minimum left pink noise at -8 dB. What was lost: a whine, or a buzz
above 180 Hz, now counts as a note.

## Starved speech models

Both models ran at a lower priority and blocked the audio when they fell 5 or 8 s behind. The lease then moved, and the
next program loaded its model under the same starvation. Their CPU time is reserved, so they now have the normal priority,
and the audio goes on without them.

## Video after starvation

Sixty busy loops shared four cores with a cluster for 12 s. The release build showed pictures again within the 2 s after.
Under ThreadSanitizer the video stage costs 17 to 26 ms per 360p frame instead of 7, and it recovered as promptly in one run
of seven. A new lease must make up its start and its replay before its results count, so a stage that barely reaches real
time probably never does. A sixth of the profile was the copy into each freshly allocated picture; a buffer pool saved a
fifth of the time. A persistent encoder thread, tried together with a hand-written input loop, saved nothing.
