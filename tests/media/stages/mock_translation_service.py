"""A translation service for http_dub.py. It prints its port, and ends with its standard input.

A request takes 1 to 3 s. The first one for "flaky" fails, and every one for "broken" does. The speech is a
tone of half a second at SPEECH_FREQUENCY_HZ.
"""
import base64
import io
import json
import math
import struct
import sys
import threading
import time
import wave
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SAMPLE_RATE = 22050
SPEECH_FREQUENCY_HZ = 700
seen_texts: set[str] = set()


def synthesize_speech() -> bytes:
    output = io.BytesIO()
    with wave.open(output, "wb") as speech:
        speech.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        phase_step = 2 * math.pi * SPEECH_FREQUENCY_HZ / SAMPLE_RATE
        phases = (phase_step * index for index in range(SAMPLE_RATE // 2))
        speech.writeframes(b"".join(struct.pack("<h", round(16000 * math.sin(phase))) for phase in phases))
    return output.getvalue()


class TranslationHandler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        text = request["text"]
        is_first = text not in seen_texts
        seen_texts.add(text)
        time.sleep(3 if "slow" in text else 1)
        if "broken" in text or ("flaky" in text and is_first):
            return self.send_error(503)
        self.send_response(200)
        self.end_headers()
        wav = base64.b64encode(synthesize_speech()).decode()
        answer = {"text": f"«{text}» {request['language']}", "wav": wav}
        self.wfile.write(json.dumps(answer).encode())


if __name__ == "__main__":
    server = ThreadingHTTPServer(("127.0.0.1", 0), TranslationHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(server.server_port, flush=True)
    sys.stdin.read()
