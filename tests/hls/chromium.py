"""Drives one page of headless Chromium through the DevTools protocol on a pipe."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any


class Chromium:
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

    def evaluate_expression(self, expression: str, has_gesture: bool = False) -> Any:
        """Returns None if the expression throws."""
        reply = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True,
                                 userGesture=has_gesture)
        return reply["result"].get("value")

    def close(self) -> None:
        self._session = {}
        self.call_method("Browser.close")
        self._process.communicate()
