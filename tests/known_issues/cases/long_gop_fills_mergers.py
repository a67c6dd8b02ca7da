"""Checks that a channel with rare keyframes stays within its disk reservation, and harms no other channel.

Usage: long_gop_fills_mergers.py PATH_TO_TRACKSPLIT [--control]

A slide show sends one small frame per second, with a keyframe every 250 frames, and 2,000 kbit/s of audio,
all within its declared rates. A second channel is ordinary. The retention is 10 s, and each merger has a
file system of 224 MiB, in a mount namespace of its own. With --control a keyframe follows every 2 frames.
"""

import gc
import json
import time

from client_harness import AUDIO, KEYFRAME, VIDEO, Cluster, run_script, start_thread, wait_until

DURATION_S = 150
CONFIG = "[cluster]\nretention_s = 10\n[storage]\nsegment_size_mib = 4\nmin_free_mib = 16\n"


def send_slide_show(publisher, keyframe_interval):
    start_time = time.monotonic()
    for index in range(DURATION_S * 50):
        time.sleep(max(start_time + index / 50 - time.monotonic(), 0))
        if publisher.is_closed or publisher.should_stop:
            return
        if index % 50 == 0:
            flags = KEYFRAME if index // 50 % keyframe_interval == 0 else 0
            publisher.send_unit(VIDEO, index * 20_000, 1_000_000, bytes(1000), flags)
        publisher.send_unit(AUDIO, index * 20_000, 20_000, bytes(5000))


def run_case(program, is_control):
    gc.disable()
    cluster = Cluster(program, CONFIG)
    mergers = [name for name in cluster.commands if name.startswith("merger")]
    for name in mergers:
        directory = cluster.directory / name
        directory.mkdir()
        cluster.commands[name][:0] = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount -t tmpfs -o size=224m tmpfs "$0" && exec "$@"',
            str(directory),
        ]
    with cluster:
        slides = cluster.open_publisher("slides", video=(1_000_000, 100), audio=(20_000, 2000))
        start_thread(send_slide_show, slides, 2 if is_control else 250)
        other = cluster.open_publisher("other")
        start_thread(other.send_stream, DURATION_S)
        viewer = cluster.open_viewer("other")
        nodes = json.loads(cluster.run_command("node", "list", "--json").stdout)["nodes"]
        print(
            "reserved_disk_mib:",
            [node["reserved_disk_bytes"] >> 20 for node in nodes if node["role"] == "merger"],
        )
        start_time = time.monotonic()
        wait_until(lambda: other.is_closed or viewer.is_closed, DURATION_S - 2)
        elapsed_s, max_gap_s = time.monotonic() - start_time, viewer.compute_max_gap()
        with open(f"/proc/{cluster.processes[mergers[0]].pid}/statm") as statm:
            memory_mib = int(statm.read().split()[1]) // 256
        error = other.error
    return (
        error is None and max_gap_s < 2,
        (
            f"expected the other channel to run undisturbed, actual after {elapsed_s:.0f} s: {error=} "
            f"{max_gap_s=:.2f} merger_memory_mib={memory_mib} slide_show_error={slides.error}"
        ),
    )


run_script(run_case)
