"""The interfaces that the stage http_speech calls. It prints its port, and ends with its standard input.

It refuses a request that lacks what their OpenAPI description (version 2.3.0) requires, or has other fields
than the stage is meant to send. Words in a text, or the name of the transcription model, select a failure.
"""
import email.policy
import io
import json
import math
import re
import struct
import sys
import threading
import time
import wave
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

API_KEY = "secret-key-of-the-mock"
SAMPLE_RATE = 24000
attempt_counts: Counter[str] = Counter()


def synthesize_speech(duration_s: float) -> bytes:
    """Like a streamed file, it does not declare its size."""
    header = struct.pack("<4si4s4sIHHIIHH4si", b"RIFF", -1, b"WAVE", b"fmt ", 16, 1, 1, SAMPLE_RATE,
                         2 * SAMPLE_RATE, 2, 16, b"data", -1)
    return header + b"".join(struct.pack("<h", round(16000 * math.sin(index / 8)))
                             for index in range(int(duration_s * SAMPLE_RATE)))


class SpeechHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers["Authorization"] != f"Bearer {API_KEY}":
            return self.send_json({"error": {"message": f"wrong key: {self.headers['Authorization']}"}}, 401)
        if self.path == "/v1/audio/transcriptions":
            return self.transcribe_speech(body)
        assert self.headers["Content-Type"] == "application/json"
        {"/v1/chat/completions": self.complete_chat, "/v1/audio/speech": self.speak_text}[self.path](
            json.loads(body))

    def transcribe_speech(self, body: bytes) -> None:
        form = email.message_from_bytes(f"Content-Type: {self.headers['Content-Type']}\n\n".encode() + body,
                                        policy=email.policy.HTTP)
        parts: dict[Any, Any] = {part.get_param("name", header="Content-Disposition"): part
                                 for part in list(form.walk())[1:]}
        assert {"file", "model"} <= set(parts) <= {"file", "model", "language", "prompt", "response_format"}
        assert parts["file"].get_filename().endswith(".wav")
        with wave.open(io.BytesIO(parts.pop("file").get_payload(decode=True))) as speech:
            duration_s = speech.getnframes() / speech.getframerate()
        fields = {name: part.get_payload(decode=True).decode() for name, part in parts.items()}
        assert fields["response_format"] == "json"
        if not self.inject_failure(fields["model"]):
            self.send_json({"text": f" I heard {duration_s:.0f} seconds.\n{fields.get('prompt', '')}"})

    def complete_chat(self, request: Any) -> None:
        assert set(request) == {"model", "messages"}
        assert [message["role"] for message in request["messages"]] == ["system", "user"]
        instruction, text = (message["content"] for message in request["messages"])
        if self.inject_failure(text):
            return
        for term, translation in re.findall(r'Write "(.*?)" as "(.*?)"', instruction):
            text = text.replace(term, "" if "forgetful" in text else translation.replace(".", ","))
        language = re.findall(r"tag (\S+)\.", instruction)[0]
        message = {"role": "assistant", "content": None if "refused" in text else f"{language}: {text}"}
        finish_reason = "length" if "truncated" in text else "stop"
        self.send_json({"choices": [{"index": 0, "finish_reason": finish_reason, "message": message}]})

    def speak_text(self, request: Any) -> None:
        assert set(request) == {"model", "input", "voice", "response_format"}
        assert request["response_format"] == "wav"
        text = request["input"]
        self.send_body(b"ID3" if "mute" in text else synthesize_speech(len(text) / 15))

    def inject_failure(self, text: str) -> bool:
        attempt_counts[text] += 1
        if "slow" in text:
            time.sleep(1.5)
        if "hanging" in text:
            threading.Event().wait()
        elif "throttled" in text and attempt_counts[text] == 1:
            self.send_body(b"{}", 429, {"Retry-After": "3600"})
        elif "invalid" in text and attempt_counts[text] == 1:
            self.send_json({}, 400)
        elif "broken" in text or "flaky" in text and attempt_counts[text] == 1:
            self.send_json({}, 503)
        elif "flaky" in text and attempt_counts[text] == 2:
            self.close_connection = True
        elif "malformed" in text:
            self.send_body(API_KEY.encode())
        else:
            return False
        return True

    def send_json(self, value: object, status: int = 200) -> None:
        self.send_body(json.dumps(value).encode(), status)

    def send_body(self, body: bytes, status: int = 200, headers: dict[str, str] | None = None) -> None:
        self.send_response(status)
        for name, value in {"Content-Length": str(len(body)), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


if __name__ == "__main__":
    server = ThreadingHTTPServer(("127.0.0.1", 0), SpeechHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(server.server_port, flush=True)
    sys.stdin.read()
