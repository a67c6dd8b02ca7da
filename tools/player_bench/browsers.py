"""Drives one page of a headless browser."""

import base64
import json
import os
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.error import HTTPError, URLError
from urllib.request import ProxyHandler, build_opener

from local_cluster import wait_until
from sound_device import SoundDevice

FIREFOX_PREFERENCES = {
    "marionette.port": 0, "media.autoplay.default": 0, "media.autoplay.block-webaudio": False,
    # Firefox then contacts none of its vendor's services.
    "network.dns.disabled": True,
}


class Chromium:
    """Uses the DevTools protocol on a pipe."""

    def __init__(self, profile_directory: Path, *extra_arguments: str) -> None:
        arguments = [
            "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
            "--disable-background-networking", "--disable-component-update", "--disable-sync",
            "--window-size=1000,800", "--remote-debugging-pipe",
            f"--user-data-dir={profile_directory}", *extra_arguments,
            *(["--no-sandbox"] if os.geteuid() == 0 else []),
        ]
        # Chromium reads commands from descriptor 3 and writes to 4, and exits when they close.
        self._process = subprocess.Popen(
            ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self._input = b""
        self._last_id = 0
        self._session: dict[str, str] = {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self._session = self.call_method("Target.attachToTarget", flatten=True, **target)

    def call_method(self, method: str, **parameters: Any) -> Any:
        assert self._process.stdin and self._process.stdout
        self._last_id += 1
        request = {"id": self._last_id, "method": method, "params": parameters, **self._session}
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self._input:
                chunk = self._process.stdout.read(1 << 20)
                if not chunk:
                    raise EOFError(f"Chromium exited during method={method}")
                self._input += chunk
            text, self._input = self._input.split(b"\0", 1)
            message = json.loads(text)
            if message.get("id") == self._last_id:
                if "error" in message:
                    raise RuntimeError(f"method={method} failed: {message['error']}")
                return message["result"]

    def open_page(self, url: str) -> None:
        self.call_method("Page.navigate", url=url)

    def evaluate_expression(self, expression: str, has_gesture: bool = False) -> Any:
        """Returns None if the expression throws."""
        reply = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True,
                                 awaitPromise=True, userGesture=has_gesture)
        return reply["result"].get("value")

    def take_screenshot(self) -> bytes:
        return base64.b64decode(self.call_method("Page.captureScreenshot")["data"])

    def close(self) -> None:
        self._session = {}
        self.call_method("Browser.close")
        self._process.communicate()


class Firefox:
    """Uses the Marionette protocol."""

    def __init__(self, profile_directory: Path) -> None:
        profile_directory.mkdir()
        (profile_directory / "user.js").write_text("".join(
            f'user_pref("{name}", {json.dumps(value)});\n' for name, value in FIREFOX_PREFERENCES.items()))
        self.sound_device = SoundDevice(profile_directory)
        self._process = subprocess.Popen(
            ["firefox-esr", "--headless", "--marionette", "--no-remote", "--profile", str(profile_directory)],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=self.sound_device.environment)
        port_path = profile_directory / "MarionetteActivePort"
        port = wait_until(lambda: port_path.read_text() if port_path.exists() else None, "Firefox")
        with socket.create_connection(("127.0.0.1", int(port))) as connection:
            self._stream = connection.makefile("rwb")
        self._read_message()
        self.call_method("WebDriver:NewSession", pageLoadStrategy="none", acceptInsecureCerts=True)

    def _read_message(self) -> Any:
        size_text = b""
        while (character := self._stream.read(1)) != b":":
            if not character:
                raise EOFError("Firefox exited")
            size_text += character
        return json.loads(self._stream.read(int(size_text)))

    def call_method(self, method: str, **parameters: Any) -> Any:
        request = json.dumps([0, 1, method, parameters]).encode()
        self._stream.write(b"%d:%b" % (len(request), request))
        self._stream.flush()
        _, _, error, result = self._read_message()
        if error and error["error"] != "javascript error":
            raise RuntimeError(f"method={method} failed: {error}")
        return result

    def open_page(self, url: str) -> None:
        self.call_method("WebDriver:Navigate", url=url)

    def evaluate_expression(self, expression: str) -> Any:
        """Returns None if the expression throws."""
        reply = self.call_method("WebDriver:ExecuteScript", script="return window.eval(arguments[0])",
                                 args=[expression])
        return reply and reply["value"]

    def take_screenshot(self) -> bytes:
        return base64.b64decode(self.call_method("WebDriver:TakeScreenshot", full=False)["value"])

    def close(self) -> None:
        self._stream.close()
        self._process.terminate()
        self._process.wait()
        self.sound_device.close()


class WebKit:
    """Uses WebDriver. It needs Debian's webkit2gtk-driver, gstreamer1.0-libav and xvfb."""

    def __init__(self, profile_directory: Path) -> None:
        profile_directory.mkdir()
        self.sound_device = SoundDevice(profile_directory)
        with socket.create_server(("127.0.0.1", 0)) as server:
            port = server.getsockname()[1]
        self._process = subprocess.Popen(
            ["xvfb-run", "--auto-servernum", "WebKitWebDriver", f"--port={port}"], process_group=0,
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=self.sound_device.environment)
        self._url = f"http://127.0.0.1:{port}/session"
        capabilities = {"acceptInsecureCerts": True, "pageLoadStrategy": "none", "webkitgtk:browserOptions": {
            "binary": str(next(Path("/usr/lib").glob("*/webkit2gtk-4.*/MiniBrowser"))),
            "args": ["--automation", "--autoplay-policy=allow"]}}

        def create_session() -> Any:
            with suppress(URLError):
                return self.call_method("", capabilities={"alwaysMatch": capabilities})

        session: dict[str, str] = wait_until(create_session, "WebKit")
        self._url += "/" + session["sessionId"]

    def call_method(self, path: str, **parameters: Any) -> Any:
        with build_opener(ProxyHandler({})).open(self._url + path, json.dumps(parameters).encode()) as reply:
            return json.load(reply)["value"]

    def open_page(self, url: str) -> None:
        self.call_method("/url", url=url)

    def evaluate_expression(self, expression: str) -> Any:
        """Returns None if the expression throws."""
        with suppress(HTTPError):
            return self.call_method("/execute/sync", script="return window.eval(arguments[0])",
                                    args=[expression])

    def take_screenshot(self) -> bytes:
        with build_opener(ProxyHandler({})).open(self._url + "/screenshot") as reply:
            return base64.b64decode(json.load(reply)["value"])

    def close(self) -> None:
        os.killpg(self._process.pid, signal.SIGTERM)
        self._process.wait()
        self.sound_device.close()


Browser = Chromium | Firefox | WebKit
BROWSER_NAMES = ("chromium", "firefox", "webkit")


def start_browser(name: str, profile_directory: Path) -> Browser:
    """Its pages may play sound without a gesture, and it accepts the certificates of a local cluster."""
    if name == "firefox":
        return Firefox(profile_directory)
    if name == "webkit":
        return WebKit(profile_directory)
    return Chromium(profile_directory, "--autoplay-policy=no-user-gesture-required",
                    "--ignore-certificate-errors")


def wait_for_page(browser: Browser, expression: str) -> Any:
    def evaluate_condition() -> object:
        try:
            return browser.evaluate_expression(expression)
        except RuntimeError as error:
            # A navigation aborts the evaluation; the next poll runs in the new document.
            if "navigated or closed" in str(error) or "context was destroyed" in str(error):
                return None
            raise

    return wait_until(evaluate_condition, expression)
