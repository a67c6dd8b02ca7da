"""Shows that each exemption excuses only its documented case."""

import unittest
from unittest import mock

from check_hls import HlsHistory, is_reference_picture
from check_media import check_content
from checker import Checker
from media_checker_test import (CHANNEL, DATE_RANGE, FRAGMENT_FORMAT, FRAME_COUNT, PLAYLIST, START,
                                WITHHELD_INDEX, encode_audio, encode_video, make_bundles, make_output,
                                make_record, make_viewer, replace_file)
from media_decoder import BLACK_INDEX, Content
from protocol import LANGUAGES, REPEATED, VIDEO, WITHHELD, Bundle, Cursor, WatchAccepted, WatchRequest
from record import Client, Event, Interval, QuorumLoss, Record

OUTAGE = Interval(10, 20)
END_TAG = "#EXT-X-ENDLIST\n"
# The last beep that the checker expects is at frame 45, which is 29 frames before the last one.
EARLIEST_END_COUNT = 45


def make_lost_record(released_count: int = EARLIEST_END_COUNT, cut_time: float = 16,
                     playlist: str = PLAYLIST + END_TAG) -> Record:
    """Viewers get `released_count` frames before the outage, and the others after the replacement."""
    record = make_record()
    for client in record.viewers:
        client.events = [
            Event(OUTAGE.end, message) if isinstance(message, Bundle)
            and message.bundle_index >= released_count else Event(time, message)
            for time, message in client.events]
    next_generation = Cursor(START.incarnation + 1, 0)
    record.viewers.append(Client("next_generation", CHANNEL, [
        Event(cut_time, WatchRequest(CHANNEL, LANGUAGES[0], START)),
        Event(cut_time, WatchAccepted(next_generation))], is_abandoned=True))
    record.quorum_losses.append(QuorumLoss(START.incarnation, OUTAGE))
    for rendition in ("video", "audio-it"):
        replace_file(record, f"{rendition}/playlist.m3u8", playlist.encode())
    return record


def truncate_video(record: Record, frame_count: int, arguments: str = "") -> Record:
    replace_file(record, "video/segment-4.m4s", encode_video(f"{arguments} {FRAGMENT_FORMAT}", frame_count))
    return record


def truncate_audio(record: Record, duration_s: float, arguments: str = "") -> Record:
    replace_file(record, "audio-it/segment-4.m4s",
                 encode_audio(f"-t {duration_s} {arguments} {FRAGMENT_FORMAT}"))
    return record


def find_violation_kinds(record: Record) -> set[str]:
    return {violation.kind for violation in Checker(record, channel_capacity=1).find_violations()}


class HlsTruncationTest(unittest.TestCase):
    def test_accepts_absent_trailing_output(self) -> None:
        record = make_lost_record(playlist=PLAYLIST.replace(DATE_RANGE, "") + END_TAG)
        self.assertEqual(find_violation_kinds(truncate_audio(truncate_video(record, 45), 1.48)), set())

    def test_requires_evidence_of_quorum_loss(self) -> None:
        without_loss, other_loss, without_cut = (make_lost_record() for _ in range(3))
        without_loss.quorum_losses.clear()
        other_loss.quorum_losses = [QuorumLoss(START.incarnation - 1, OUTAGE)]
        without_cut.viewers.pop()
        for index, record in enumerate((without_loss, other_loss, without_cut,
                                        make_lost_record(cut_time=10.05),
                                        make_lost_record(cut_time=20.1))):
            with self.subTest(index=index):
                self.assertEqual(find_violation_kinds(truncate_audio(truncate_video(record, 45), 1.48)),
                                 {"hls_wrong_picture", "content_skew"})

    def test_rejects_absent_output_that_was_released(self) -> None:
        self.assertEqual(find_violation_kinds(truncate_video(make_lost_record(61), 60)),
                         {"hls_wrong_picture"})
        self.assertEqual(find_violation_kinds(truncate_audio(make_lost_record(50), 1.48)), {"content_skew"})

    def test_allows_only_open_part_of_unended_playlist(self) -> None:
        for released_count, expected_kinds in ((68, set()), (69, {"hls_wrong_picture"})):
            record = make_lost_record(released_count, playlist=PLAYLIST)
            self.assertEqual(find_violation_kinds(truncate_video(record, 60)), expected_kinds)

    def test_checks_parts_of_open_segment(self) -> None:
        playlist = PLAYLIST.partition("#EXTINF")[0].encode()
        for frame_count, expected_kinds in ((WITHHELD_INDEX, set()), (FRAME_COUNT, {"hls_wrong_picture"})):
            record = make_lost_record()
            replace_file(record, "video/playlist.m3u8", playlist)
            replace_file(record, "video/part-10000000.m4s", encode_video(FRAGMENT_FORMAT, frame_count))
            self.assertEqual(find_violation_kinds(record), expected_kinds)

    def test_rejects_more_than_one_absent_second(self) -> None:
        self.assertEqual(find_violation_kinds(truncate_video(make_lost_record(30), 44)),
                         {"hls_wrong_picture"})
        self.assertEqual(find_violation_kinds(truncate_audio(make_lost_record(30), 1.3)), {"content_skew"})

    def test_rejects_absent_picture_before_present_one(self) -> None:
        record = truncate_video(make_lost_record(), 70, "-vf select='not(eq(n,68))' -fps_mode passthrough")
        self.assertEqual(find_violation_kinds(record), {"hls_wrong_picture"})

    def test_rejects_unmarked_withheld_frame_that_is_present(self) -> None:
        record = make_lost_record(playlist=PLAYLIST.replace(DATE_RANGE, "") + END_TAG)
        truncate_video(record, FRAME_COUNT, f"-vf drawbox=c=black:t=fill:enable='eq(n,{WITHHELD_INDEX})'")
        self.assertEqual(find_violation_kinds(record), {"hls_unmarked_fallback"})

    def test_rejects_shifted_or_silenced_trailing_beep(self) -> None:
        # Silenced, late, and early. The last is at the audio's end, where an absent beep would be excused.
        for duration_s, arguments in (
                (2.4, "-af atrim=end=1.4,apad"),
                (2.4, "-af asetpts='PTS+gt(T,1.2)*0.06/TB',aresample=async=1:min_hard_comp=0.01"),
                (1.52, "-af aselect='not(between(t,1.2,1.28))',asetpts=N/SR/TB")):
            with self.subTest(arguments=arguments):
                record = truncate_audio(make_lost_record(), duration_s, arguments)
                self.assertEqual(find_violation_kinds(record), {"content_skew"})


def is_accepted(sequences: list[int], picture_indexes: list[int | None]) -> bool:
    frames = [make_output(VIDEO, 0, sequence, b"payload", 1).unit._replace(timestamp_us=index)
              for index, sequence in enumerate(sequences)]
    content = Content({time: index for time, index in enumerate(picture_indexes) if index is not None})
    return not list(check_content(frames, content))


class SubstitutePictureTest(unittest.TestCase):
    def test_rejects_unmarked_substitute_at_a_cut(self) -> None:
        self.assertTrue(is_accepted([5, 6, 0, 1], [5, 6, 0, 1]))
        self.assertFalse(is_accepted([5, 6, 7], [5, 6, 6]))
        self.assertFalse(is_accepted([5, 6, 7], [5, 6, 8]))
        self.assertFalse(is_accepted([5, 6, 0, 1], [5, 8, 0, 1]))
        self.assertFalse(is_accepted([5, 6, 0, 1], [5, 5, 0, 1]))

    def test_rejects_other_pictures_and_earlier_frames(self) -> None:
        self.assertFalse(is_accepted([5, 6, 7], [5, 6, 5]))
        self.assertFalse(is_accepted([5, 6, 7], [5, 6, 10]))
        self.assertFalse(is_accepted([5, 6, 7, 8], [5, 5, 7, 8]))

    def test_rejects_undecoded_or_black_picture(self) -> None:
        self.assertFalse(is_accepted([0, 1], [0, None]))
        self.assertFalse(is_accepted([0, 1, 0, 1], [0, None, 0, 1]))
        self.assertFalse(is_accepted([0, 1], [0, BLACK_INDEX]))

    def test_accepts_only_previous_picture_under_repeated_mark(self) -> None:
        frames = [make_output(VIDEO, flags, sequence, b"payload", 1).unit._replace(timestamp_us=sequence)
                  for sequence, flags in ((5, 0), (6, REPEATED))]
        for picture_index, violation_count in ((5, 0), (4, 1), (BLACK_INDEX, 1)):
            content = Content({5: 5, 6: picture_index})
            self.assertEqual(len(list(check_content(frames, content))), violation_count)

    def test_expects_black_in_hls_for_a_withheld_frame_that_is_a_later_reference(self) -> None:
        reference, shown = (make_output(VIDEO, 0, sequence, b"payload", 1) for sequence in (4, 5))
        withheld = reference._replace(unit=reference.unit._replace(flags=WITHHELD, payload=b""))
        bundles = [Bundle(0, (), (), (withheld,)), Bundle(1, (), (), (reference, shown))]
        withheld_time_us, shown_time_us = withheld.unit.timestamp_us, shown.unit.timestamp_us
        native = Content({withheld_time_us: 4, shown_time_us: 5})
        history = HlsHistory()
        history.withheld_spans_us["video/"].add((0, float("inf")))
        history.date_offsets_us["video/"].add(0)
        for picture_index, expected_kinds in ((BLACK_INDEX, []), (4, ["hls_wrong_picture"])):
            content = Content({withheld_time_us: picture_index, shown_time_us - 1_200: 4, shown_time_us: 5})
            with mock.patch.object(history, "decode_rendition", return_value=content):
                violations = history.check_video("video/", bundles, native, None)
                self.assertEqual([kind for kind, _ in violations], expected_kinds)

    def test_accepts_in_hls_only_references_beside_their_frame(self) -> None:
        frames = tuple(make_output(VIDEO, 0, sequence, b"payload", 1) for sequence in (4, 5, 6))
        bundles, time_us = [Bundle(0, (), (), frames)], frames[-1].unit.timestamp_us
        self.assertTrue(is_reference_picture(bundles, time_us - 8_000, 4))
        self.assertFalse(is_reference_picture(bundles, time_us - 8_001, 4))
        self.assertFalse(is_reference_picture(bundles, time_us, 3))

    def test_rejects_unmarked_repeat_at_quorum_loss(self) -> None:
        record = make_lost_record()
        # The frame before the withheld one repeats its predecessor's picture.
        bundles = make_bundles(LANGUAGES[0], video_arguments=f"-vf loop=1:1:{WITHHELD_INDEX - 1}")
        record.viewers[0] = make_viewer(LANGUAGES[0], bundles)
        self.assertIn("wrong_picture", find_violation_kinds(record))


if __name__ == "__main__":
    unittest.main()
