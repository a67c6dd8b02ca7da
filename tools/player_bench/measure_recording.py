#!/usr/bin/env python3
"""Measures what recording costs: an edge's CPU time and memory, and the delay of other, live channels.

ffmpeg publishes H.264 channels whose stages pass their input on. The benchmark measures the delay of four
synthetic channels on the same cluster. Run it alternately with each --recorder. --store s3 needs SEAWEEDFS.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster, wait_until
from recorded_show import COPY_PIPELINE, S3_CREDENTIALS, S3Server, send_request

CHANNELS_PER_ENCODER = 25
SCENARIO = """
name = "probe"
seed = 1
duration_s = {duration_s}
warmup_s = 4
[[channels]]
count = 4
ramp_s = 1
[[viewers]]
count = 20
start_s = 1.5
ramp_s = 1
"""


def read_usage(process_id: int) -> tuple[float, float]:
    """Returns the CPU seconds and the resident MiB."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) / 256


def measure_recording(options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> Any:
    def start_process(*arguments: str) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        stack.callback(process.wait)
        stack.callback(process.kill)
        return process

    clip, scenario, config = (directory / name for name in ("clip.flv", "probe.toml", "config.toml"))
    rate = f"{options.video_kbps}k"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i",
                    "testsrc2=s=640x360:r=30,noise=alls=20:allf=t",
                    "-f", "lavfi", "-i", "sine=r=48000", "-t", "8", "-c:v", "libx264", "-preset", "ultrafast",
                    "-g", "60", "-b:v", rate, "-maxrate", rate, "-bufsize", rate, "-b:a", "64k", clip],
                   check=True)
    scenario.write_text(SCENARIO.format(duration_s=options.duration_s))
    text = subprocess.check_output([options.program, "bench-config", scenario], text=True) + COPY_PIPELINE
    if options.store == "s3":
        server = stack.enter_context(contextlib.closing(S3Server(directory / "s3")))
        (directory / "key").write_text(S3_CREDENTIALS)
        text += f'[recording.stores.default]\nbucket_url = "{server.bucket_url}"\n'
        text += f'credentials_file = "{directory}/key"\n'
    config.write_text(text)
    cluster = stack.enter_context(contextlib.closing(LocalCluster(
        options.program, f"--config={config}", f"--data-directory={directory}/data",
        f"--ingests={options.channel_count // 150 + 1}", f"--mergers={max(3, options.channel_count // 80)}")))
    admin_url = f"http://{cluster.get_addresses('admin')['coordinator-0']}/v1"
    recorder_id = cluster.process_ids["edge-0"]
    if options.recorder == "dedicated":
        # Admission counts on the loss of the largest one.
        recorders = [start_process(*cluster.make_command(
            "edge", f"--name=recorder-{index}", f"--data-directory={directory}/recorder-{index}",
            "--exports-only",
            "--max-exports=2000", f"--config={directory}/data/generated-config.toml", "--log-level=error"))
            for index in range(2)]
        recorder_id = recorders[0].pid
        wait_until(lambda: cluster.run_command("node", "list").count("recorder-") == 2, "the recorders")
    idle_mib = read_usage(recorder_id)[1]

    names = [f"show-{index}" for index in range(options.channel_count)]
    for name in names:
        show: Any = {"pipeline": "copy", "languages": ["es", "fr", "pt", "it", "de"][:options.language_count],
                     "recording": None if options.recorder == "none" else {}}
        status, answer = send_request("PUT", f"{admin_url}/shows/{name}", show)
        assert status == 200, answer
    ingests = list(cluster.get_addresses("rtmp").values())
    live_url = f"{admin_url}/shows?state=live&limit=1000"
    for index, first in enumerate(range(0, len(names), CHANNELS_PER_ENCODER)):
        urls = [f"rtmp://{ingests[index % len(ingests)]}/live/{name}"
                for name in names[first:][:CHANNELS_PER_ENCODER]]
        start_process("ffmpeg", "-v", "error", "-re", "-stream_loop", "-1", "-i", str(clip),
                      *(argument for url in urls for argument in ("-c", "copy", "-f", "flv", url)))
        wait_until(lambda: len(json.loads(send_request("GET", live_url)[1])["shows"]) == first + len(urls),
                   "the broadcasts")
    time.sleep(8)

    start_time, (start_cpu_s, start_mib) = time.time(), read_usage(recorder_id)
    subprocess.run(cluster.make_command("bench-shard", str(scenario), f"--start-time={start_time + 1}",
                                        f"--record={directory}/shard.json",
                                        f"--edges={cluster.list_client_addresses('edge')[0]}"),
                   stdout=subprocess.DEVNULL)
    cpu_s, end_mib = read_usage(recorder_id)
    core_count = (cpu_s - start_cpu_s) / (time.time() - start_time)
    recordings = json.loads(send_request("GET", f"{admin_url}/recordings?limit=1000")[1])["recordings"]
    subprocess.run([options.program, "bench-merge", scenario, directory / "shard.json",
                    f"--report={directory}/report.json"], stdout=subprocess.DEVNULL)
    report = json.loads((directory / "report.json").read_text())
    measured_node = "recorder-0" if options.recorder == "dedicated" else "edge-0"
    return {"recorder": options.recorder,
            "added_delay_ms": [report[f"added_delay_{rank}_ms"] for rank in ("p50", "p99")],
            "violation_count": report["violation_count"], "recording_count": len(recordings),
            "gap_count": sum(item["gap_count"] for item in recordings),
            "min_recorded_s": min((item["duration_s"] for item in recordings), default=0),
            "node_recording_count": sum(item["status"].get("node") == measured_node for item in recordings),
            "node_core_count": round(core_count, 3),
            "node_mib": [round(idle_mib), round(start_mib), round(end_mib)]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--recorder", choices=["none", "shared", "dedicated"], default="dedicated",
                        help="shared is the viewers' edge, which takes up to 100 channels")
    parser.add_argument("--store", choices=["directory", "s3"], default="directory")
    parser.add_argument("--channel-count", type=int, default=40)
    parser.add_argument("--language-count", type=int, default=5)
    parser.add_argument("--video-kbps", type=int, default=2500)
    parser.add_argument("--duration-s", type=int, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        print(json.dumps(measure_recording(options, Path(directory), stack)))


if __name__ == "__main__":
    main()
