"""Gives the benchmark's checker recordings with known defects."""

import subprocess
import tempfile
import unittest
from pathlib import Path

from recorded_show import make_numbered_clip
from recording_checker import Broadcast, Violation, check_cues, check_dates, check_frames, check_recording


def list_kinds(violations: list[Violation]) -> list[str]:
    return [violation.kind for violation in violations]


class RecordingCheckerTest(unittest.TestCase):
    def test_frames(self) -> None:
        for numbers, expected in (([0, 1, 2], []), ([0, 1], ["missing_frame"]),
                                  ([0, 1, 1, 2], ["duplicate_frame"]),
                                  ([0, -1, 2], ["missing_frame", "unexpected_frame"]),
                                  ([0, 2, 1], ["reordered_frame"])):
            self.assertEqual(list_kinds(check_frames(numbers, 3)), expected, numbers)

    def test_cues(self) -> None:
        line = 'X-CUE-ID="a",X-AT-US="5"\n'
        for playlist, at_us, expected in ((line, 5, []), ("", 5, ["missing_cue"]),
                                          (line * 2, 5, ["duplicate_cue"]), (line, 6, ["mistimed_cue"])):
            self.assertEqual(list_kinds(check_cues(playlist, {"a": at_us})), expected)

    def test_dates(self) -> None:
        for year, expected in ((2027, []), (1970, ["wrong_date"])):
            playlist = "".join(f"#EXT-X-PROGRAM-DATE-TIME:{date}.000Z\n#EXTINF:4.0,\nsegment\n"
                               for date in ("2027-01-01T00:00:00", f"{year}-01-01T00:00:04"))
            self.assertEqual(list_kinds(check_dates(playlist)), expected)

    def test_decoded_recording(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        make_numbered_clip(directory / "clip.flv", 3, kbps=200)
        for track, arguments in (("video", "-an"), ("audio-es", "-vn"), ("audio-fr", "-vn -t 2")):
            (directory / track).mkdir()
            subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-i", directory / "clip.flv", "-c", "copy",
                            *arguments.split(), directory / track / "playlist.m3u8"], check=True)
        (directory / "index.m3u8").write_text("audio-es/playlist.m3u8\naudio-fr/playlist.m3u8\n")
        for duration_s, languages, expected in ((3, ["es"], []),
                                                (4, ["es"], ["missing_frame", "missing_audio"]),
                                                (3, ["es", "fr"], ["missing_audio"]),
                                                (3, ["de"], ["undecodable_recording"])):
            violations = check_recording(directory, Broadcast(duration_s, languages, {}))
            self.assertEqual(list_kinds(violations), expected)


if __name__ == "__main__":
    unittest.main()
