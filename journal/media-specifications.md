# The media code against its specifications

**Problem:** the gateway and the packager were tested only with ffmpeg and hls.js, which tolerate much. We compared their
assumptions with the documents.

| Source | Confirmed | Mismatch |
| --- | --- | --- |
| Adobe's RTMP specification 1.0 (2012), sections 5.2 to 5.4 and 7.3.1 | A type 3 chunk after type 0 takes its timestamp as the delta; extended timestamps repeat in type 3; timestamps use serial arithmetic; chunk sizes from 1 | The encoder's Window Acknowledgement Size was ignored, and Stream Begin was never sent. Both are fixed |
| Enhanced RTMP v2 | Sound format 9 selects FourCC mode; an empty audio message is silence | Not fixed: with multitrack or ModEx headers the refusal names the wrong four bytes |
| libsrt's `API-functions.md`, `API-socket-options.md` and `access-control.md` | The listen callback precedes `srt_listen` and runs on the receiver thread; accepted sockets inherit `SRTO_RCVSYN`; `srt_epoll_uwait` may return its capacity plus one; `srt_recvmsg` returns 0 at a close; stream ids have up to 512 characters; `m=` is optional; startups are counted | None |
| FFmpeg 5.1's headers and `ffmpeg -h muxer=mp4` | Every muxer flag in use; the parser needs padded input; `avio_get_dyn_buf` keeps ownership | `avformat_write_header` returns unknown options instead of failing. They are now an error |
| draft-pantos-hls-rfc8216bis-22, low-latency sections, read in a third party's transcription | Hold-back of three parts; `EXT-X-MAP` before the first part; no hint after the end; rendition reports; a part index beyond a segment means the next one | Parts could exceed their target or stay below 85% of it; no Advance Part Limit; blocking ended after 10 s instead of three target durations. All are fixed |

Known deviations: the low-latency profile asks for HTTP/2, which is left to a proxy. A video part inside a short outage is
empty instead of `GAP=YES` ([hls-segments.md](hls-segments.md)). The fragments use positive composition offsets, and the
header does not claim the `cmfc` brand. No hardware encoder or Apple player was available.

## Encoders

ffmpeg published 14 s in each form to one cluster, and decoded the HLS output.

| Input | Result |
| --- | --- |
| x264 and AAC without any tuning, over RTMP and SRT; 29.97 frames/s at 44.1 kHz mono; 720p60 and 1080p60 | No decode error; flash and beep within 11 ms |
| 4:4:4 at 321x181; 10-bit 4:2:2; open GOPs; across the 24-bit and 33-bit wraps | The same |
| Interlaced 576i at 25 frames/s; 8 kHz at 15 frames/s | 23 ms; 53 to 72 ms. Frame times alone put the flash 20 and 33 ms late in these clips, and at 8 kHz the audio grid adds its full 20 ms |
| No audio; no video | Silence; black frames |
| ffmpeg's default codecs for FLV and MPEG-TS, HEVC, Opus, 5.1 channels | Refused by name: MP3, MPEG-2 video, HEVC, Opus, channel configuration 6 |
