"""Uses the player's page as a viewer does, while the cluster, the show and the link's validity change.

Usage: PYTHONPATH=tools/player_bench viewer_test.py TRACKSPLIT BROWSER [UNITTEST_ARGUMENT...]
"""

import signal
import subprocess
import sys
import time
import unittest
from contextlib import ExitStack
from functools import partial

from browsers import Chromium, wait_for_page
from local_cluster import wait_until
from recording import take_recording
from viewing_session import CHANNEL, DUPLICATE_CONFIG, ViewingSession

TRANSPORTS = ("frames", "hls")
KEYFRAME_INTERVAL_S = 2
TAKEOVER_COUNT = 2
# Counts the appends of more video than an HLS part has without decode-only frames.
COUNT_REPLAYS_SCRIPT = """{
  const { appendBuffer } = SourceBuffer.prototype;
  window.replayCount = 0;
  SourceBuffer.prototype.appendBuffer = function (bytes) {
    const view = new DataView(bytes.buffer, bytes.byteOffset);
    const runs = [...new TextDecoder('latin1').decode(bytes).matchAll(/trun/g)];
    const sampleCount = runs.reduce((sum, { index }) => sum + view.getUint32(index + 8), 0);
    replayCount += sampleCount > 25 && bytes.length > 30000;
    appendBuffer.call(this, bytes);
  };
}"""
# Half of a browser's connections to one host. The others remain for media.
MAX_BLOCKING_REQUEST_COUNT = 3
# Records how many playlist reloads wait at the edge at once. One that follows a poll is answered at once.
COUNT_BLOCKING_REQUESTS_SCRIPT = """{
  const [{ open }, { text }] = [XMLHttpRequest.prototype, Response.prototype];
  let [isAfterPoll, requests] = [false, []];
  window.maxBlockingCount = 0;
  Response.prototype.text = function () {
    return text.call(this).finally(() => {
      isAfterPoll = true;
      setTimeout(() => { isAfterPoll = false; });
    });
  };
  XMLHttpRequest.prototype.open = function (method, url, ...options) {
    open.call(this, method, url, ...options);
    if (isAfterPoll || !url.includes('_HLS_msn')) return;
    requests = [...requests.filter(({ readyState }) => readyState == XMLHttpRequest.OPENED), this];
    maxBlockingCount = Math.max(maxBlockingCount, requests.length);
  };
}"""
# The encoder's beeps have no words, so the script gives a caption to the player's track.
ADD_CAPTION_SCRIPT = """{
  document.head.insertAdjacentHTML('beforeend', '<style>::cue { background: #123456; }</style>');
  const { CaptionTrack } = await import(`${location.origin}/caption_track.js`);
  const { set } = Object.getOwnPropertyDescriptor(CaptionTrack.prototype, 'isShown');
  Object.defineProperty(CaptionTrack.prototype, 'isShown', { set(value) {
    set.call(this, value);
    const addCaption = () => this.addCaption({ time: video.currentTime - 0.1, text: 'See you tomorrow' });
    const timer = setInterval(() => (player.state == 'ended' ? clearInterval(timer) : addCaption()), 500);
  } });
  player.showsCaptions = true;
}"""
CAPTION_COLOR = bytes.fromhex("123456")


class ViewerTest(unittest.TestCase):
    program = ""
    browser_name = ""

    def start_session(self, config_text: str = "") -> None:
        stack = self.enterContext(ExitStack())
        self.session = ViewingSession(stack, self.program, self.browser_name, config_text)
        self.cluster = self.session.cluster
        self.browser = self.session.browser
        self.evaluate_expression = self.browser.evaluate_expression
        self.wait_for_page = partial(wait_for_page, self.browser)

    def expect_playback(self) -> None:
        take_recording(self.browser)
        self.wait_for_page("player.state == 'live' && probe.records.pictures.length > 30")

    def is_caption_drawn(self) -> bool:
        pixels = subprocess.check_output("ffmpeg -v error -i - -pix_fmt rgb24 -f rawvideo -".split(),
                                         input=self.browser.take_screenshot())
        return 20 * CAPTION_COLOR in pixels

    def test_takeover_by_a_duplicate_shows_no_older_picture(self) -> None:
        self.start_session(DUPLICATE_CONFIG)
        encoder = self.session.start_encoder(height=360)

        def pause_video_processor() -> bool:
            name = self.session.find_node("video")
            time.sleep((encoder.origin_s - 0.4 - time.time()) % KEYFRAME_INTERVAL_S)
            self.cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(0.4)
            self.cluster.signal_node(name, signal.SIGCONT)
            time.sleep(2.5)
            return bool(self.evaluate_expression("replayCount") >= TAKEOVER_COUNT)

        for transport in TRANSPORTS:
            with self.subTest(transport):
                self.session.open_player(f"transport={transport}")
                self.expect_playback()
                self.evaluate_expression(COUNT_REPLAYS_SCRIPT)
                take_recording(self.browser)
                wait_until(pause_video_processor, f"{TAKEOVER_COUNT} takeovers")
                recording = take_recording(self.browser)
                self.assertGreater(len(recording.pictures), 30)
                self.assertEqual(recording.find_older_pictures(), [])
                self.expect_playback()

    def test_return_of_the_host_after_clicks_on_play_shows_no_old_caption(self) -> None:
        self.start_session()
        encoder = self.session.start_encoder(height=180)
        self.session.open_player()
        self.evaluate_expression(f"(async () => {ADD_CAPTION_SCRIPT})()")
        wait_until(self.is_caption_drawn, "a caption")
        for height, click_count in ((144, 0), (216, 2)):
            encoder.end_show()
            self.wait_for_page("player.state == 'ended' && video.ended")
            for _ in range(click_count):
                self.evaluate_expression("video.paused ? void video.play() : video.pause()")
            encoder = self.session.start_encoder(height=height)
            self.wait_for_page(f"video.videoHeight == {height}")
            self.expect_playback()
            self.assertFalse(self.is_caption_drawn())

    def check_failover_of_the_first_edge(self, transport: str, is_waiting: bool) -> None:
        self.start_session()
        self.session.open_page(f"transport={transport}")
        self.wait_for_page("player.state == 'offline' && "
                           "performance.getEntries().some(({ name }) => name.includes('/edges'))")
        if is_waiting:
            self.cluster.signal_node("edge-0", signal.SIGKILL)
        self.session.start_encoder(height=180)
        self.expect_playback()
        if not is_waiting:
            self.cluster.signal_node("edge-0", signal.SIGKILL)
        wait_until(lambda: self.session.find_node("edge") == "edge-1", "the second edge")
        self.expect_playback()
        self.evaluate_expression("video.pause()")
        self.wait_for_page("!live.hidden")
        self.evaluate_expression("live.click()")
        self.expect_playback()
        self.assertEqual(self.evaluate_expression("player.transport"), transport)

    def test_edge_fails_before_a_pause(self) -> None:
        self.check_failover_of_the_first_edge("frames", is_waiting=False)

    def test_edge_fails_before_the_show(self) -> None:
        self.check_failover_of_the_first_edge("frames", is_waiting=True)

    def test_edge_fails_under_hls(self) -> None:
        self.check_failover_of_the_first_edge("hls", is_waiting=False)

    def test_edge_fails_before_the_show_under_hls(self) -> None:
        self.check_failover_of_the_first_edge("hls", is_waiting=True)

    def test_hls_players_share_the_connections_of_a_page_and_stay_stopped(self) -> None:
        self.start_session()
        self.session.start_encoder(height=180)
        self.session.open_player("transport=hls")
        # One player does not poll. Later, the script would miss polls whose text is already being read.
        self.evaluate_expression(COUNT_BLOCKING_REQUESTS_SCRIPT)
        self.evaluate_expression("""window.players = [player, ...['es', 'fr', 'pt'].map((language) =>
            new player.constructor(document.body.appendChild(document.createElement('video')),
            { language, ...Object.fromEntries(new URLSearchParams(location.search)) }))]""")
        self.wait_for_page("players.every(({ state }) => state == 'live')")
        self.evaluate_expression("window.maxBlockingCount = 0")
        self.evaluate_expression("window.starts = players.map(({ hls }) => [hls, hls.media.currentTime]); 0")
        self.wait_for_page("starts.every(([{ media }, time]) => media?.currentTime > time + 8)")
        self.assertIn(self.evaluate_expression("maxBlockingCount"), range(1, MAX_BLOCKING_REQUEST_COUNT + 1))
        self.cluster.run_command("channel", "stop", CHANNEL)
        self.wait_for_page("player.state == 'stopped' && video.readyState == 0")
        take_recording(self.browser)
        time.sleep(4)
        self.assertEqual(take_recording(self.browser).pictures, [])
        self.assertEqual(self.evaluate_expression("[player.state, video.readyState]"), ["stopped", 0])

    def test_page_on_a_phone_in_landscape(self) -> None:
        self.start_session()
        assert isinstance(self.browser, Chromium)
        self.browser.call_method("Emulation.setDeviceMetricsOverride", width=844, height=340,
                                 deviceScaleFactor=1, mobile=True)
        self.session.open_page()
        self.wait_for_page("player.state == 'offline'")
        self.assertTrue(self.evaluate_expression("""{
            const label = document.getElementById('status');
            const [inner, outer] = [label, video].map((element) => element.getBoundingClientRect());
            inner.top > outer.top && inner.bottom < outer.bottom &&
              parseInt(getComputedStyle(label).fontSize) >= 18;
        }"""))

        self.browser.open_page(self.evaluate_expression("location.origin"))
        self.wait_for_page("!location.search && document.readyState == 'complete'")
        self.evaluate_expression("channel.focus()")
        self.browser.call_method("Input.insertText", text=CHANNEL)
        box = self.evaluate_expression("document.querySelector('button').getBoundingClientRect().toJSON()")
        for event_type in ("mousePressed", "mouseReleased"):
            self.browser.call_method("Input.dispatchMouseEvent", type=event_type, button="left", clickCount=1,
                                     x=box["x"] + 9, y=box["y"] + 9)
        self.wait_for_page(f"location.search == '?channel={CHANNEL}'")

    def test_page_outlives_its_token_but_not_its_destruction(self) -> None:
        self.start_session("[security]\nrequire_playback_tokens = true\n")
        self.session.start_encoder(height=180)
        self.session.open_page(token="wrong")
        self.wait_for_page("/not valid.*ask for a new one/.test(document.body.innerText)")
        self.session.open_player()
        self.session.open_player(token=self.session.issue_token("playback", "--expires-in-s=8"))
        time.sleep(9)
        self.evaluate_expression("player.language = 'fr'")
        self.wait_for_page("language.value == 'original'")
        self.expect_playback()

        self.evaluate_expression("player.destroy(); player.playLive()")
        time.sleep(1)
        self.assertEqual(self.evaluate_expression("[player.state, video.readyState]"), ["destroyed", 0])


if __name__ == "__main__":
    ViewerTest.program, ViewerTest.browser_name = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
