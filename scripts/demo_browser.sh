#!/usr/bin/env bash
# Starts a cluster, publishes a clip in a loop, and prints the address of its player.
# Usage: demo_browser.sh [CLIP]. The default is a sample from Debian, which it downloads without installing it.
set -euo pipefail
clip=$(realpath --canonicalize-missing "${1:-/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4}")
cd "$(dirname "$0")/.."
source scripts/local_cluster.sh

if (($# == 0)) && [[ ! -f $clip ]]; then
  (cd "$work_directory" && apt-get download forensics-samples-files && dpkg-deb --extract ./*.deb .)
  clip=$work_directory$clip
fi
ffprobe -v error "$clip"
start_local_cluster build/release/tracksplit --edges 2

cat <<END

Open http://$(grep --only-matching --perl-regexp --max-count 1 'http=\K\S+' "$cluster_output")/?channel=demo

Faces are blurred, and speech has captions and a Spanish voice-over. While it plays, try these in another terminal:

  kill -9 $(get_process_id edge-0)    # the page's edge
  kill -9 $(get_process_id merger-0)    # a replica of the channel's log

Ctrl-C stops the cluster.
END
ffmpeg -nostdin -v error -re -stream_loop -1 -i "$clip" -vf scale=-2:540 -r 30 -pix_fmt yuv420p \
  -c:v libx264 -preset veryfast -tune zerolatency -g 60 -c:a aac \
  -f flv "rtmp://$(grep --only-matching --perl-regexp --max-count 1 'rtmp=\K\S+' "$cluster_output")/live/demo" &
wait $!
