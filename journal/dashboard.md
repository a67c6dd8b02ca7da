# The dashboard with 2,000 channels

## Problem

The first dashboard had only been seen with a few channels. We opened it in Chromium on a cluster of 20 nodes with 2,000
channels at two units a second, and killed all video processors and one audio processor.

| Observation | Cause |
| --- | --- |
| No figure said that anything was in fallback, nor did `tracksplit status` | The coordinator does not know; only channel leaders do |
| The API named 120 of the 2,000 channels in fallback | Each merger described at most 20 channels, in full |
| The timeline was 200 lines of one failure, and hid its cause | One line for each moved track |
| Each refresh, every 2 s, fetched the 386 kB channel list | The list took 47 ms, against 15 ms with one channel: the worst gap of the API |

## Options

| Option | Outcome |
| --- | --- |
| Ask every merger for all its channels | Not built: about 2 kB for each channel, on the event loop that carries the media |
| Page and sort the list on the server | Not built: the order depends on the mergers' answers, and an overview needs every name anyway |
| Mergers send only the names of disturbed channels, and moves counted by second, node and reason | Chosen. The counts are exact, and a healthy merger sends almost nothing |
| Fetch the list less often as it grows: 5 ms for each channel | Chosen. Conditions still refresh every 2 s; only new and ended channels appear later |

## Result

An open dashboard received 1.2 MB in its first 20 s, where each of the ten refreshes had taken 424 kB. `status` now asks
the mergers too, which raised it from 13 to 23 ms with 2,000 channels. `channel list` is as slow as before (44 ms).
Mergers that the coordinator knows to be down are not asked, so they cost no timeout.

## Incidents in the timeline

An incident has one event for each channel, so 110 channels pushed their cause out of the 200 rows within 10 s. Summing them up in the
coordinator was rejected, because webhooks need each channel's event. The page groups them instead, fetches only new events, and reads
back 1,000 at a time until it has enough rows.

## Loading within a second

With 2,000 channels and 600 nodes, a new Chromium needed 1.16 to 1.32 s on a busy machine, against a mock of the API. The guess was the requests, since the first view waited for thousands of events; taking those off its path left 0.99 to 1.29 s.
The rest was layout and painting. With at most 100 rows of nodes, and a mixed colour instead of an opacity for each cell of the overview, it took 0.47 to 0.61 s. Those two were not measured apart.

The browser loads thumbnails from the edges, with a playback token from the API. A proxy in the coordinator would spare it the edges' certificates, but would let every reader of the status watch every channel.
