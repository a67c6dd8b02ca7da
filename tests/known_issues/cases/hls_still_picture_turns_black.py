"""A still picture with audio must stay visible over HLS, also if the ingest cannot repeat it.

The video pauses for 22 s at an ingest without conversion capacity. With --control it pauses for 10 s.
"""
from media_harness import (
    AUDIO,
    Cluster,
    Recorder,
    SetupError,
    generate_clip,
    publish_tags,
    read_flv,
    run_script,
)


def check(program, directory, is_control):
    pause_end_ms = 12000 if is_control else 24000
    tags = [
        tag
        for tag in read_flv(generate_clip(directory / "clip.flv", 26, size="160x96"))
        if tag.kind == AUDIO or not 2000 <= tag.timestamp_ms < pause_end_ms
    ]
    Cluster(program, directory, ingest_flags=["--conversion-cores=0"])
    recorder = Recorder("show", directory)
    publish_tags(tags, "show")
    summary = recorder.finish_recording(8).summarize()
    if "video:withheld" in summary["marks"] or not summary["runs"]:
        raise SetupError("the video stage lacked CPU time")
    return (
        not any(run.startswith("black") for run in summary["runs"]),
        f"expected: no black frame; actual: runs={summary['runs']} marks={summary['marks']}",
    )


run_script(check)
