"""Goes live from one browser, spares the host in the dashboard, and watches each language in another browser.

Usage: host_show_test.py TRACKSPLIT [UNITTEST_ARGUMENT...], with the environment of end_to_end_test.py.
"""

import sys
import unittest
from contextlib import closing
from pathlib import Path

from browsers import Chromium, wait_for_page
from host_show import BYSTANDER_SQUARE, HOST_SQUARE, make_device_flags
from lossy_link import enter_network_namespace
from whip_fixture import OUTPUT_DIRECTORY, WhipFixture

# The mean second difference of a square's green values over steps of 6 rows, in a picture of 720p.
DETAIL_SCRIPT = """window.measureDetail = (left, top, side) => {
  const context = new OffscreenCanvas(1280, 720).getContext('2d');
  context.drawImage(video, 0, 0, 1280, 720);
  const { data } = context.getImageData(left, top, side, side + 12);
  let sum = 0;
  for (let index = 1; index < 4 * side * side; index += 4) {
    sum += Math.abs(data[index] - 2 * data[index + 24 * side] + data[index + 48 * side]);
  }
  return sum / side / side;
}"""
MAX_BLURRED_DETAIL = 2.5
MIN_SHARP_DETAIL = 4
# Of "Welcome to my shop", which the recognizer hears best.
WORDS_BY_LANGUAGE = {"es": "Bienvenido", "fr": "Bienvenu", "pt": "Bem-vindo", "it": "Benvenuto",
                     "original": "welcome"}


class HostShowTest(WhipFixture):
    def open_browser(self, role: str, service: str, path: str) -> Chromium:
        browser = self.enterContext(closing(Chromium(self.directory / role)))
        browser.open_page(f"http://{self.cluster.get_addresses(service)[f'{role}-0']}/{path}")
        return browser

    def expect_faces(self, is_host_sharp: bool) -> None:
        """Both are checked in one picture, which a black one cannot pass if the host is sharp."""
        host, bystander = (f"measureDetail{square}" for square in (HOST_SQUARE, BYSTANDER_SQUARE))
        condition = f"> {MIN_SHARP_DETAIL}" if is_host_sharp else f"< {MAX_BLURRED_DETAIL}"
        details = wait_for_page(self.player, f"player.state == 'live' && player.marks.length == 0 && "
                                             f"{host} {condition} && [{host}, {bystander}]")
        print(f"{self.id()}: {details=}")
        self.assertLess(details[1], MAX_BLURRED_DETAIL)

    def choose_blur(self, label: str) -> None:
        wait_for_page(self.dashboard, "document.querySelector('[data-action=Blur]').click() ?? true")
        self.dashboard.evaluate_expression(f"document.getElementById('blur').value = '{label}';"
                                           "document.getElementById('confirm').click()")
        result = wait_for_page(self.dashboard, "!document.getElementById('confirmation').open || "
                                               "document.getElementById('action-error').textContent")
        self.assertIs(result, True)

    def test_host_is_sharp_bystander_is_blurred_and_speech_is_translated(self) -> None:
        self.start_cluster(has_default_pipeline=True)
        self.open_page(device_flags=make_device_flags(self.directory))
        self.press_button()
        self.player = self.open_browser("edge", "http", "?channel=show")
        self.dashboard = self.open_browser("coordinator", "admin", "#channel=show")
        wait_for_page(self.player, "video.videoWidth")
        self.player.evaluate_expression(DETAIL_SCRIPT)
        self.expect_faces(is_host_sharp=False)

        self.choose_blur("All but the host in the middle")
        for language, word in WORDS_BY_LANGUAGE.items():
            self.player.evaluate_expression(f"player.language = '{language}'")
            wait_for_page(self.player,
                          f"[...video.textTracks[0].activeCues].some(({{ text }}) => /{word} /.test(text))")
            self.expect_faces(is_host_sharp=True)
            if OUTPUT_DIRECTORY:
                Path(OUTPUT_DIRECTORY, f"{language}.png").write_bytes(self.player.take_screenshot())

        self.cluster.run_command("show", "put", "show", "--blur=off")
        wait_for_page(self.player, f"measureDetail{BYSTANDER_SQUARE} > {MIN_SHARP_DETAIL}")
        self.choose_blur("All faces")
        self.expect_faces(is_host_sharp=False)
        self.assertIn('"all"', self.cluster.run_command("show", "get", "show", "--json"))


if __name__ == "__main__":
    enter_network_namespace()
    HostShowTest.program = sys.argv.pop(1)
    unittest.main()
