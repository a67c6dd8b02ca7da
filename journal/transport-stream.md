# The MPEG-TS demultiplexer

**Problem.** The parser assumed that a PES packet holds one picture or starts with an audio frame, and that a packet holds one table. Testers, which are models, kept finding
valid streams that it misread while the channel looked healthy: shared table PIDs, audio frames across packets, pictures of over 64 KiB, and RTP headers.

## libavformat 5.1

A small program fed it one packet at a time from ffmpeg's multiplexer, and counted the further pictures that were complete when it returned one. The last column is what the tests of this parser assert.

| | With its parsers | `noparse` | This parser |
| --- | --- | --- | --- |
| 720p30 with audio: further complete pictures, median of 120 | 1, which is 33 ms | 0 | 0 |
| 10 slides without audio: returned only at the end of the input | 2 | 1 | 0, after 200 ms of silence |
| Frames that span PES packets | Joined | Not joined | Joined |
| Input | Pulled, so a thread per encoder | The same | Pushed |
| Shared libraries that it maps | 134 | The same | None; the whole server maps 55 |

It has no call that flushes an open picture. With its parsers, every slide would appear two slides late, and the last two pictures before any pause would wait for its end.
That decided it. The libraries would also enter the process that holds the node's keys; a child process per encoder would avoid that, but not the delay.

## Design

The parser now has the layers of the standard: tables (`ProgramSelector`), PES packets, and a byte stream in which `PictureSplitter` and `AudioSplitter` find the frames.
A PTS belongs to the first frame that starts in its packet.

Only the next picture proves that one is complete. Always waiting for it would add a frame of delay for multiplexers that declare the packet's length. Never waiting
damages the first picture that is split. A picture is therefore emitted at its packet's end if none has been split yet, and a larger one has proved to be whole.

A picture without a PTS gets one from the frame interval. With B-frames that would need the picture order count, so such pictures are dropped and reported.

## Test

`GeneratedStreamTest` multiplexes the same frames in 300 random forms, and compares the result with the source and with libavformat's. What it and the older tests found in the first version:

- If a frame ended exactly with its packet, the next packet's PTS went to its second frame: 21 ms of skew.
- The audio's timeout for an open picture truncated pictures of a multiplexer that fills packets of a fixed size. It no longer applies to those.
- libavformat's HEVC parser leaves the zero byte of a start code in the previous frame. Read strictly, such a stream gives each PTS to the wrong picture.
