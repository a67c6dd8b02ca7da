#!/usr/bin/env bash
# Encodes the benchmark's clips into OUTPUT_DIRECTORY from sample data in three Debian packages, which it
# downloads without installing them.
set -euo pipefail
mkdir -p "${1:?usage: make_clips.sh OUTPUT_DIRECTORY}"
cd "$1"

if [[ ! -d samples ]]; then
  apt-get download forensics-samples-files pocketsphinx-testdata python3-skimage
  for package in *.deb; do dpkg-deb --extract "$package" samples && rm "$package"; done
fi
footage=samples/usr/share/forensics-samples/original-files/movie1/VID_20191220_170832.mp4
portrait=samples/usr/lib/python3/dist-packages/skimage/data/astronaut.png
speech_directory=samples/usr/share/pocketsphinx/test/data/librivox

sed -E 's|<s> (.*) </s>.*|\1|' "$speech_directory/transcription" >speech.txt
printf "file '%s'\n" "$speech_directory"/*.wav >speech.list
ffmpeg -nostdin -y -v error -f concat -i speech.list -af apad=whole_dur=26 -ar 48000 -ac 2 -b:a 128k speech.aac

# Handheld camera footage, forwards and backwards, under a moving portrait, with sensor noise.
encode_clip() {
  local height=$1 frame_rate=$2 kbps=$3
  ffmpeg -nostdin -y -v error -i "$footage" -loop 1 -framerate "$frame_rate" -i "$portrait" -i speech.aac \
    -filter_complex "
      [0:v]scale=-2:$height,split[forward][copy];[copy]reverse[backward];
      [forward][backward]concat,loop=-1:200,setpts=N/$frame_rate/TB,fps=${frame_rate}[background];
      [1:v]scale=-2:$height*3/4[portrait];
      [background][portrait]overlay=x='(W-w)*(0.5+0.3*sin(t))':y='(H-h)*(0.5+0.4*sin(1.7*t))',
      noise=alls=4:allf=t,format=yuv420p" \
    -map 2:a -t 26 -r "$frame_rate" -c:v libx264 -preset veryfast -b:v "${kbps}k" -maxrate "${kbps}k" -bufsize "${kbps}k" \
    -g $((2 * frame_rate)) -sc_threshold 0 -c:a copy "${height}p$frame_rate.mp4"
}
encode_clip 360 30 800
encode_clip 720 30 2500
encode_clip 720 60 4000
encode_clip 1080 30 4500
encode_clip 1080 60 6000
