# RTMP and SRT ingest

## Problem

Encoders speak RTMP or SRT, never resend, and have timestamps that a unit cannot carry as they are. Nodes that
take no real media should not load media libraries.

## Options

| Part | Chosen | Rejected |
| --- | --- | --- |
| Position | A publisher inside the ingest process, on its own thread | Feeding the ingest's streams directly would save one loopback hop, but would repeat the publisher's resend, redirect and incarnation logic. Sharing the ingest's event loop was built first; it cannot work with TLS, because that loop dials with node credentials. |
| RTMP | An I/O-free parser, which can be fuzzed | libavformat serves one publisher per listener and librtmp only the handshake. nginx-rtmp would be a second server to run. |
| MPEG-TS | biTStream's header-only accessors, driven by arriving packets | libavformat's demuxer: see [transport-stream.md](transport-stream.md). |
| SRT | libsrt in a module that is loaded only with `--srt-listen` | Linking it would map libsrt and GnuTLS into every node. |

## B-frames

A unit needs the n-th smallest presentation time at the n-th frame. Reading the reorder depth from the SPS
fails for encoders that omit it. No later frame can be presented before the current one is decoded, so every
presentation time up to the current decode time has its final rank. That rule needs no parsing, and adds no delay
to a stream without B-frames.

## What the tests found

- The last video frame of a transport stream was dropped whenever it fitted into one packet: a PES packet of
  unspecified length is known to be complete only by its stuffing, and the first check ignored starting packets.
- The flash-and-beep test once measured 41 ms of skew in Spanish and 0.3 ms in the other languages. Only the
  Spanish output has a voice-over, which can start at any time, and the detector took any sound for the 440 Hz
  beep. The beep is now at 13 kHz, above all synthesized speech, and the detector filters for it. The 40 ms limit
  is unchanged, and a test shows that a 45 ms shift is detected.
- That 41 ms was not reproduced, but its mechanism was. Of four channels with the 440 Hz beep, run across the kill
  of an audio processor, one had the beep recognized as the word "i". Its Spanish output had 17 ms more sound than its
  French one, and the same onsets. The recognizer samples at 16 kHz and cannot hear the 13 kHz beep, so a separate
  test adds speech to the clip; under its voice-over the skew was 0.4 ms.

After that change, the largest Spanish skew over RTMP and SRT, with and without B-frames, and with a video
processor, an audio processor and the leader each paused and killed, was 0.31 ms. The fuzzers ran 711,000 (RTMP)
and 896,000 (MPEG-TS) inputs in 100 s each under ASan and UBSan, without a finding.

## The end of an SRT stream

SRT tests lost their last frames in about one run of six on a contended core, and almost never otherwise. The first guess was that ffmpeg exits
before it has sent them, because its non-blocking socket does not linger. Making it linger turned the rare failure into a certain one, with no frame at all.

libsrt reports a clean close at once, while it still holds the packets of the last `latency` for their delivery time, and the gateway closed the socket on that
report. Usually ffmpeg had exited without sending the close, so the tests passed by the idle timeout. The gateway now reads a closed socket until
its buffer is empty, and the tests' ffmpeg always lingers. 96 of 96 contended runs pass. Turning timed delivery off was not tried, because it also ends the dropping of late packets.
