"""After a video pause of 11 s, delta frames are rejected as `missing_keyframe`, although all their
references were accepted.

Audio continues during the pause. --control pauses the video for 8 s. """

import asyncio
import collections

from core_harness import VIDEO, Publisher, run_script, wait_until


class StillScreenPublisher(Publisher):
    is_video_paused = False

    def capture_unit(self, source):
        if source == VIDEO and self.is_video_paused:
            self.next_timestamps_us[VIDEO] += 33_333
        else:
            super().capture_unit(source)


async def run_scenario(cluster, is_control):
    publisher = StillScreenPublisher(cluster, "show", gop_frame_count=250).start_publishing()
    await wait_until(lambda: publisher.frame_index > 30, 30, "the channel is live")
    publisher.is_video_paused = True
    await asyncio.sleep(8 if is_control else 11)
    publisher.is_video_paused = False
    await asyncio.sleep(9)
    await publisher.end_stream()
    counts = collections.Counter((source, reason) for (source, _), reason in publisher.rejected.items())
    return not counts, f"expected: no rejected unit; actual: counts by (source, reason)={dict(counts)}"


run_script(run_scenario)
