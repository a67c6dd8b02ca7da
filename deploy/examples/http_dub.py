#!/usr/bin/env -S tracksplit-audio-model python3
"""An example audio model: an HTTP service translates each sentence, and its speech becomes a voice-over.

Install it as DIR/tracksplit-stage-http_dub; http_dub.toml is its pipeline. Adapt `request_translation`.
"""
import base64
import http.client
import io
import json
import sys
import time
import urllib.request
import wave
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

ANSWER_DESCRIPTOR = 3
SAMPLE_SIZE = 2
ATTEMPT_COUNT = 3
RETRY_DELAY_S = 0.2
REQUEST_TIMEOUT_S = 5
MAX_PENDING_COUNT = 8


class Translation(NamedTuple):
    text: str
    sample_rate: int = 0
    samples: bytes = b""


class Request(NamedTuple):
    timestamp_us: int
    # The times of the source sentence, with which the voice-over starts.
    times: dict[str, int]
    translation: Future[Translation]


def request_translation(url: str, text: str, language: str) -> Translation:
    """The service answers {"text", "language"} with {"text", "wav"}, a 16-bit mono file in Base64."""
    body = json.dumps({"text": text, "language": language}).encode()
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
        answer = json.load(response)
    with wave.open(io.BytesIO(base64.b64decode(answer["wav"]))) as speech:
        if speech.getnchannels() != 1 or speech.getsampwidth() != SAMPLE_SIZE:
            raise ValueError("the speech is not 16-bit mono")
        return Translation(answer["text"], speech.getframerate(), speech.readframes(speech.getnframes()))


def translate_sentence(url: str, text: str, language: str) -> Translation:
    """If every attempt fails, viewers hear the original and read `text`."""
    for attempt in range(1, ATTEMPT_COUNT + 1):
        try:
            return request_translation(url, text, language)
        except (OSError, EOFError, KeyError, ValueError, http.client.HTTPException, wave.Error) as error:
            print(f"translation failed: language={language} attempt={attempt}: {error!r}", file=sys.stderr)
            time.sleep(RETRY_DELAY_S)
    return Translation(text)


def encode_answer(timestamp_us: int, finished: list[Request], replay_from_us: int | None) -> bytes:
    sentences: list[dict[str, object]] = []
    for request in finished:
        text, sample_rate, samples = request.translation.result()
        sentences.append({"text": text, **request.times})
        if samples:
            sample_count = len(samples) // SAMPLE_SIZE
            sentences[-1]["speech"] = {"sample_rate": sample_rate, "sample_count": sample_count}
    answer = {"timestamp_us": timestamp_us, "sentences": sentences, "replay_from_us": replay_from_us}
    line = json.dumps(answer) + "\n"
    return line.encode() + b"".join(request.translation.result().samples for request in finished)


def main() -> None:
    requests = sys.stdin.buffer
    start = json.loads(requests.readline())
    url, language = start["parameters"]["url"], start["language"]
    # Every block is answered at once. Requests run beside that, and their results keep the sentences' order.
    executor = ThreadPoolExecutor(MAX_PENDING_COUNT)
    pending: deque[Request] = deque()
    with open(ANSWER_DESCRIPTOR, "wb") as answers:
        answers.write(b'{"mode": "speak"}\n')
        answers.flush()
        while line := requests.readline():
            block = json.loads(line)
            # A speech service would get these samples instead of the sentences.
            requests.read(SAMPLE_SIZE * block["channel_count"] * block["sample_count"])
            if block["is_restart"]:
                pending.clear()
            for sentence in block["sentences"]:
                if not sentence["is_final"]:
                    continue
                if len(pending) < MAX_PENDING_COUNT:
                    translation = executor.submit(translate_sentence, url, sentence["text"], language)
                else:
                    print(f"a sentence stays untranslated: pending_count={len(pending)}", file=sys.stderr)
                    translation = Future()
                    translation.set_result(Translation(sentence["text"]))
                times = {key: sentence[key] for key in ("start_us", "end_us")}
                pending.append(Request(block["timestamp_us"], times, translation))
            # One sentence per answer, so that each has its own replay point.
            is_done = bool(pending) and pending[0].translation.done()
            finished = [pending.popleft()] if is_done else []
            # After a failure, the next lease gets the input again from the oldest unanswered sentence.
            replay_from_us = pending[0].timestamp_us if pending else None
            answers.write(encode_answer(block["timestamp_us"], finished, replay_from_us))
            answers.flush()


if __name__ == "__main__":
    main()
