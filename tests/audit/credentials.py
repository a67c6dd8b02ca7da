"""TLS and tokens, implemented from docs/operating/security.md alone."""

import base64
import hmac
import json
import ssl
import subprocess
from pathlib import Path


def encode_base64url(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")


class Credentials:
    def __init__(self, program: Path, parent_directory: Path) -> None:
        self.directory = parent_directory / "credentials"
        subprocess.run([program, "credentials", "--authority", parent_directory / "authority", "--output",
                        self.directory, "--hosts", "127.0.0.1"], check=True, capture_output=True)
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.crt")

    def issue_token(self, key_name: str, **claims: object) -> str:
        secret = (self.directory / f"{key_name}.key").read_bytes().splitlines()[0]
        content = b".".join(encode_base64url(json.dumps(part).encode())
                            for part in ({"alg": "HS256", "typ": "JWT"}, claims))
        return (content + b"." + encode_base64url(hmac.digest(secret, content, "sha256"))).decode()
