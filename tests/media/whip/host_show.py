"""A seller's show as a new user runs it: two faces and speech from a browser, with the default pipeline."""

import subprocess
from pathlib import Path

SAMPLE_DIRECTORY = Path("/usr/share/forensics-samples/original-files")
# The host sits in the middle, and the bystander sways at the right.
SCENE_FILTER = ("[0:v]scale=1280:720,fps=30,tpad=stop=-1:stop_mode=clone[background];"
                "[1:v]crop=120:120:172:112,split[first][second];[first]scale=400:400[host];"
                "[second]hflip,scale=240:240[bystander];[background][host]overlay=440:160[scene];"
                "[scene][bystander]overlay='980+10*sin(PI*t)':240,noise=alls=4:allf=t,format=yuv420p")
# The left, the top and the side of a square within each face.
HOST_SQUARE = (570, 270, 120)
BYSTANDER_SQUARE = (1070, 310, 70)
SENTENCES = ("welcome to my shop", "this water is very good", "the price is twenty dollars today")


def make_device_flags(directory: Path) -> list[str]:
    """Returns Chromium's flags for a camera and a microphone that play the show in a loop."""
    camera_path, microphone_path = directory / "host.y4m", directory / "host.wav"
    subprocess.run(["ffmpeg", "-v", "error", "-i", SAMPLE_DIRECTORY / "movie1/VID_20191220_170832.mp4",
                    "-ss", "2", "-i", SAMPLE_DIRECTORY / "movie2/movie-hello.mp4",
                    "-filter_complex", SCENE_FILTER, "-an", "-t", "2", camera_path], check=True)
    voices = "".join(f"flite=voice=slt:text='{text}',apad=whole_dur=4[voice{index}];"
                     for index, text in enumerate(SENTENCES))
    labels = "".join(f"[voice{index}]" for index in range(len(SENTENCES)))
    subprocess.run(["ffmpeg", "-v", "error", "-filter_complex",
                    f"{voices}{labels}concat=n={len(SENTENCES)}:v=0:a=1", "-ar", "48000", microphone_path],
                   check=True)
    return [f"--use-file-for-fake-video-capture={camera_path}",
            f"--use-file-for-fake-audio-capture={microphone_path}"]
