# Converting what encoders send

## Problem

Other codecs than H.264 and AAC-LC were refused. Slides turned black, and streams without regular IDR frames, with a
pause among B-frames, or with a growing picture were disconnected.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Carry the source's codec, and convert in the stages | Fallback would not be playable, and a stage cannot turn one HE-AAC packet into two. |
| Flag recovery points as keyframes, and mark pauses | It costs no CPU, but mergers, leases, edges, the packager and every third-party stage would have to know both. A replay from a recovery point also cannot decode its leading B-frames. |
| Convert every stream | 0.4 cores and a generation of quality for each 1080p channel that does not need it. |
| Convert at the gateway, only while a stream needs it | Chosen. The cluster sees one kind of stream. |

The gateway keeps the current group of pictures, so a converter can start at any frame. The same replay gives a backup
encoder a keyframe at the moment of its takeover. Audio waits behind a converter that is catching up, because a merger takes
one source for silent after a second, but not both. A long group of pictures is no emergency, so there the converter
catches up while frames still pass.

Wrong guesses:

- Starting at any frame lost a picture when that frame was a B-frame. A planned start now waits for a frame that is not reordered.
- Repeating pictures after 400 ms displaced the frames of video that was merely 800 ms late: 352 pictures came out of
  360, some of them repetitions. A source that has never paused now gets 900 ms.
- Dropping frames as soon as the rate rose lost 2 of 690 while the raise was on its way. It now starts 10 frames later.
- An SRT passphrase does not protect the token, because the stream id is sent before the keys. So the token's signature became
  the passphrase, which also needs no secret shared among encoders.

## Measurements

All on a shared 32-core machine at a load of 20 to 100, one run each.

| Conversion | Cores | Reserved | Private memory |
| --- | --- | --- | --- |
| HEVC 1080p30 at 4 Mbit/s, a test pattern with noise | 0.40 | 1.03 | 66 MB |
| AC-3 5.1 | 0.03 | 0.03 | 12 MB |

The margin for video is for camera footage, deinterlacing and replays, which were not measured.

Other encoders published a clip with a flash and a beep every 2 s. The skew is the beep's time less the flash's, in decoded HLS.

| Encoder | Stream | Skew |
| --- | --- | --- |
| OBS 29.0.2 under Xvfb, default output | RTMP | -37 ms; its own recording has -39 ms |
| The same | SRT | -29 ms; its own recording has -32 ms |
| GStreamer `x264enc` with B-frames, `avenc_aac`, `rtmp2sink` | RTMP | 27 ms |
| GStreamer `x264enc`, `lamemp3enc`, `rtmpsink` | RTMP | 30 ms |
| GStreamer `x265enc`, `opusenc`, `srtsink` | SRT | 12 ms |

Each skew was constant throughout its stream. GStreamer's exceed ffmpeg's 6 ms by about the delay of each audio encoder
(21, 25 and 6.5 ms), which its timestamps apparently leave out.

A second series after the changes of the timeline gave 27, 30 and 9 to 12 ms for GStreamer, and 39 ms with `voaacenc` over SRT.
OBS gave -38 ms over RTMP and -16 ms over SRT (-37 ms for the first flash), each within 4 ms of its own recording.

FFmpeg 9 published Enhanced RTMP with HEVC, AV1, VP9, Opus in stereo and 5.1, AC-3, E-AC-3, FLAC and two tracks of each source,
all within 18 ms.

## Late video and still pictures

Until its next frame, late video looks like a still picture. Holding the audio back for it would stall every screen share by
that timeout, and any timeout leaves the same choice after it. So the gateway repeats the picture, and marks what it repeats
before it knows. Three defects showed on the way:

- With B-frames, the first timeout of 900 ms counted from the latest presentation time. The merger's 1 s ran out first, and it
  rejected the repetitions with their keyframe. The timeout is now 750 ms from the decode time.
- Late video passed unchanged again from a keyframe that the repetitions had covered, and lost that group of pictures.
- Without audio, MPEG-TS showed each slide only when the next one began. A pause of 200 ms now ends a packet.

Repetitions also kept a hanging encoder on air. A timeout on real frames would make two healthy encoders of slides evict
each other, and ffmpeg answers no RTMP ping between frames. The evidence is therefore the backup's own input. A backup also
starts to decode after 150 ms of the primary's silence; decoding all the time would reserve 0.5 cores for each backup.

## HE-AAC from native publishers

A unit is one frame of 2,048 samples, and AAC-LC has 1,024. Two frames for a unit would break viewers, and would change the
format at each fallback. Refusing it would end the translation that such channels have. So the stages cut the band replication
data out of the frame, filter the core, and append the data again. With samples from `fdkaac`, the band above 9 kHz keeps
its level within 20%, and parametric stereo survives. That band is neither denoised nor attenuated under a voice-over.
