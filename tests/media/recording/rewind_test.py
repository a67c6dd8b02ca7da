"""Rewinds a live show with two hours of history in the player page, and then plays a replay.

Usage: rewind_test.py TRACKSPLIT BROWSER
The program make_recording_history must be next to TRACKSPLIT. With SCREENSHOT_PATH set, it saves a picture.
"""

import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

from browsers import start_browser, wait_for_page
from recorded_show import BIT_COUNT, FRAME_RATE, wait_for_json
from recording_fixture import RecordingFixture

HISTORY_S = 7200
CARD_TEXT = "(document.getElementById('card').hidden ? '' : document.getElementById('card').textContent)"
FRAME_NUMBER = f"""(() => {{
  const context = new OffscreenCanvas({BIT_COUNT * 8}, 8).getContext('2d');
  context.drawImage(document.getElementById('video'), 0, 0, {BIT_COUNT * 8}, 8);
  const {{ data }} = context.getImageData(0, 4, {BIT_COUNT * 8}, 1);
  return [...Array({BIT_COUNT}).keys()].reduce((n, bit) => n + (data[32 * bit + 16] > 128) * 2 ** bit, -1);
}})()"""


def make_seek_script(position_s: int) -> str:
    """Moves the slider, and sets seekResult once the picture moves and the card of that time is shown."""
    return f"""{{
      const slider = document.querySelector('#seek input');
      const startTime = performance.now();
      slider.value = {position_s};
      for (const type of ['input', 'change']) slider.dispatchEvent(new Event(type));
      const timer = setInterval(() => {{
        if (player.state !== 'rewound' || !{CARD_TEXT}.includes('early')) return;
        clearInterval(timer);
        window.seekResult = {{ ms: performance.now() - startTime, frameNumber: {FRAME_NUMBER} }};
      }}, 10);
    }}"""


class RewindTest(RecordingFixture):
    browser_name = ""

    def post_card(self, title: str) -> None:
        wait_for_json(lambda: self.call_api("GET", "/shows/shop")["state"] == "live", "the first frame")
        self.call_api("POST", "/channels/shop/metadata", {"data": {"title": title}})

    def test_viewer_rewinds_two_hours_and_returns(self) -> None:
        self.start_cluster("--edges=2")
        settings = {"languages": ["es"], "recording": {}, "dvr_window_s": 2 * HISTORY_S}
        self.call_api("PUT", "/shows/shop", settings)
        encoder = self.start_encoder(14)
        self.post_card("early")
        first = self.wait_for_end(encoder)
        browser = start_browser(self.browser_name, self.directory / "profile")
        self.addCleanup(browser.close)
        for transport in ("frames", "hls"):
            browser.open_page(self.get_url("http", f"/?channel=shop&transport={transport}"))
            wait_for_page(browser, f"location.search.endsWith('{transport}') && player.state === 'replay' && "
                                   f"{CARD_TEXT}.includes('early')")
            self.assertLess(browser.evaluate_expression("player.position"), 10)

        # The recorder retries until its store is back.
        store = self.directory / "data/recordings"
        hidden_store = store.rename(self.directory / "hidden")
        self.start_encoder(90)
        self.post_card("late")
        second = self.get_recording()
        subprocess.run([Path(self.program).with_name("make_recording_history"), hidden_store,
                        first["directory"],
                        second["directory"], str(second["incarnation"]), str(HISTORY_S)], check=True)
        hidden_store.rename(store)
        self.wait_for_duration(HISTORY_S + 16)
        browser.open_page(self.get_url("http", "/?channel=shop&language=es"))
        wait_for_page(browser, "location.search.includes('language') && "
                               f"player.seekRange?.end > {HISTORY_S} && {CARD_TEXT}.includes('late')")

        browser.evaluate_expression(make_seek_script(5))
        seek = wait_for_page(browser, "window.seekResult")
        print(f"seek_ms={seek['ms']:.0f}")
        self.assertAlmostEqual(seek["frameNumber"] / FRAME_RATE, 5, delta=2)
        self.assertEqual(browser.evaluate_expression("player.language"), "es")
        if path := os.environ.get("SCREENSHOT_PATH"):
            Path(path).write_bytes(browser.take_screenshot())
        browser.evaluate_expression("document.getElementById('live').click()")
        wait_for_page(browser, f"player.state === 'live' && player.transport === 'frames' && "
                               f"{CARD_TEXT}.includes('late')")

        browser.evaluate_expression(f"player.seekTo({HISTORY_S + 8})")
        wait_for_page(browser, "player.state === 'rewound'")
        address = browser.evaluate_expression("player.edgeAddress")
        edges = self.cluster.get_addresses("http")
        self.cluster.signal_node(next(name for name in edges if edges[name] == address), signal.SIGKILL)
        wait_for_page(browser, f"player.state === 'rewound' && player.edgeAddress !== '{address}'")
        self.call_api("DELETE", "/channels/shop")
        wait_for_page(browser, "player.state === 'stopped' && !player.seekRange")
        self.assertEqual(browser.evaluate_expression("document.getElementById('video').readyState"), 0)


if __name__ == "__main__":
    RewindTest.program = sys.argv.pop(1)
    RewindTest.browser_name = sys.argv.pop(1)
    unittest.main()
