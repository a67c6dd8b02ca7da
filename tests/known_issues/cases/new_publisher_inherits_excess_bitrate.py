"""Checks that a publisher within its token's bitrate is not refused for its predecessor's.

Usage: new_publisher_inherits_excess_bitrate.py PROGRAM [--control]

The token allows 1,000 kbit/s. One session sends 6,000 kbit/s for 1.6 s and disconnects. 3 s later a new
session sends 720 kbit/s. With --control the first session sends 720 kbit/s too.
"""

import time

from client_harness import Cluster, SetupError, compute_crc32c, run_script

VALID_FRAME_SIZE = 3000
EXCESS_FRAME_SIZE = 25_000


def run_case(program, is_control):
    compute_crc32c(bytes(EXCESS_FRAME_SIZE))
    with Cluster(program, has_credentials=True) as cluster:
        token = cluster.issue_token(
            "token", scope="publish", sub="shop", pipeline="synthetic", max_video_kbps=1000
        )
        first = cluster.open_publisher("shop", token=token, video=(33333, 1000))
        viewer = cluster.open_viewer("shop", cursor=(0, 0))
        first.send_stream(1.6, frame_size=VALID_FRAME_SIZE if is_control else EXCESS_FRAME_SIZE)
        if first.error:
            raise SetupError(f"the first session was refused: {first.error}")
        first.close()
        time.sleep(3)
        second = cluster.open_publisher("shop", token=token, video=(33333, 1000))
        second.send_stream(4, frame_size=VALID_FRAME_SIZE)
        time.sleep(1)
        return (
            second.error is None,
            f"expected no error at 720 kbit/s, actual: error={second.error} is_show_ended={viewer.is_ended}",
        )


run_script(run_case)
