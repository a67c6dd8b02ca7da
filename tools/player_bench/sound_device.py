"""A PulseAudio server whose only output is recorded."""

import os
import subprocess
import threading
import time
from array import array
from pathlib import Path

from local_cluster import wait_until
from timed_encoder import BEEP_INTERVAL_S, SAMPLE_RATE

MIN_BEEP_AMPLITUDE = 1600
BLOCK_SAMPLE_COUNT = 96


class SoundDevice:
    def __init__(self, home_directory: Path) -> None:
        socket_path = home_directory / "sound"
        # For the programs that play to this device.
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(home_directory),
                            "XDG_RUNTIME_DIR": str(home_directory), "PULSE_SERVER": f"unix:{socket_path}"}
        self._server = subprocess.Popen(
            ["pulseaudio", "-n", "--exit-idle-time=-1",
             f"--load=module-null-sink norewinds=1 rate={SAMPLE_RATE}",
             f"--load=module-native-protocol-unix socket={socket_path}"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=self.environment)
        wait_until(socket_path.exists, "PulseAudio")
        self._recorder = subprocess.Popen(
            ["parec", "--channels=1", f"--rate={SAMPLE_RATE}", "--latency-msec=10"],
            stdout=subprocess.PIPE, env=self.environment)
        self._origin_s = float("inf")
        self._beep_positions_s: list[float] = []
        self._thread = threading.Thread(target=self._detect_beeps)
        self._thread.start()

    def _detect_beeps(self) -> None:
        assert self._recorder.stdout
        position_s = last_sound_s = 0.0
        while samples := array("h", self._recorder.stdout.read(2 * BLOCK_SAMPLE_COUNT)):
            if max(samples) > MIN_BEEP_AMPLITUDE:
                if position_s - last_sound_s > BEEP_INTERVAL_S / 2:
                    self._beep_positions_s.append(position_s)
                last_sound_s = position_s
            position_s += len(samples) / SAMPLE_RATE
            # The least delayed block gives the device's clock.
            self._origin_s = min(self._origin_s, time.time() - position_s)

    def take_beep_times_s(self) -> list[float]:
        """Returns the wall-clock times of the beeps since the previous call."""
        positions_s, self._beep_positions_s = self._beep_positions_s, []
        return [self._origin_s + position_s for position_s in positions_s]

    def close(self) -> None:
        self._recorder.terminate()
        self._thread.join()
        self._recorder.communicate()
        self._server.terminate()
        self._server.wait()
