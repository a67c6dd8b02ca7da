"""The dashboard's timeline with over 500 channels and a full event log."""

import unittest

from dashboard_page_test import MockApiTestCase

CHANNEL_COUNT = 513
# With the events of all channels, they fill the log of 20,000 events.
WAVE_TYPES = ["fell_back", "recovered"] * 19 + ["fell_back"]


class DashboardTimelineTest(MockApiTestCase):
    def test_repeated_incident_is_the_newest_row(self) -> None:
        for wave_index, wave_type in enumerate(WAVE_TYPES):
            minutes, seconds = divmod(4 * wave_index, 60)
            for index in range(CHANNEL_COUNT):
                self.add_event(f"channel.{wave_type}", f"show-{index} {wave_type}", channel=f"show-{index}",
                               time=f"2026-01-01T01:{minutes:02}:{seconds:02}.{index:03}Z")
        self.add_event("cluster.notice", "last event", time="2026-01-01T02:00:00.000Z")
        self.wait_for_text("#timeline tr:nth-child(1)", "last event")
        rows = self.query_elements("#timeline tr")[1:5]
        for row, expected_text in zip(rows, 2 * ["fell back", "recovered"], strict=True):
            self.assertIn(f"{CHANNEL_COUNT} channels: {expected_text}", row)


if __name__ == "__main__":
    unittest.main(buffer=True)
