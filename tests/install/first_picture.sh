#!/usr/bin/env bash
# Usage: first_picture.sh INGEST_HOST EDGE_HOST
# With an operator's environment, publishes over RTMPS, and decodes a second of that channel from HLS over HTTPS.
set -euo pipefail
trap 'jobs -p | xargs --no-run-if-empty kill; wait' EXIT
verification=(-tls_verify 1 -ca_file "$TRACKSPLIT_CA_FILE")
ffmpeg -nostdin -loglevel error -re -f lavfi -i testsrc2=640x360 -f lavfi -i sine -t 120 -c:v libx264 -preset ultrafast \
  -g 50 -c:a aac "${verification[@]}" -f flv "rtmps://$1:1936/live/first?token=$(tracksplit token publish first)" &
playlist_url=https://$2:8080/live/first/index.m3u8
curl --silent --show-error --fail --cacert "$TRACKSPLIT_CA_FILE" --retry 60 --retry-delay 1 --retry-all-errors \
  --output /dev/null "$playlist_url"
# The source is colorful, and withheld video is black.
timeout 60 ffmpeg -nostdin -loglevel error "${verification[@]}" -i "$playlist_url" -map 0:v:0 -frames:v 100 \
  -vf signalstats,metadata=print:key=lavfi.signalstats.SATAVG:file=- -f null - |
  awk -F = '/SATAVG/ && $2 > 30 { count++ } END { print "picture_count=" count + 0; exit count < 25 }'
