"""Operates the dashboard in Chromium."""

import json
import tempfile
import unittest
from contextlib import closing
from pathlib import Path
from typing import Any

from browsers import Chromium, wait_for_page


class DashboardTestCase(unittest.TestCase):
    def open_dashboard(self, url: str, *browser_arguments: str) -> None:
        profile_directory = Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.browser = self.enterContext(closing(Chromium(profile_directory, *browser_arguments)))
        self.addCleanup(lambda: print(self.browser.evaluate_expression("document.body.innerText")))
        self.browser.open_page(url)

    def query_elements(self, selector: str, expression: str = "element.innerText") -> Any:
        return self.browser.evaluate_expression(
            f"Array.from(document.querySelectorAll({json.dumps(selector)}), (element) => {expression})")

    def wait_for_text(self, selector: str, text: str) -> None:
        wait_for_page(self.browser, f"""[...document.querySelectorAll({json.dumps(selector)})].some(
            (element) => element.checkVisibility() && element.innerText.includes({json.dumps(text)}))""")

    def press_mouse(self, selector: str) -> dict[str, float]:
        self.wait_for_text(selector, "")
        box = self.query_elements(selector, """(element.scrollIntoView({block: "center"}),
                                                element.getClientRects()[0].toJSON())""")[-1]
        position = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}
        self.send_mouse_event("mousePressed", position)
        return position

    def send_mouse_event(self, kind: str, position: dict[str, float]) -> None:
        self.browser.call_method("Input.dispatchMouseEvent", type=kind, button="left", clickCount=1,
                                 **position)

    def click_element(self, selector: str) -> None:
        self.send_mouse_event("mouseReleased", self.press_mouse(selector))
