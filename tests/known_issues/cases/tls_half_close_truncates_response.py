"""An HTTPS response must be complete if the client sends close_notify after its request, as TLS 1.3 allows.

Usage: tls_half_close_truncates_response.py PROGRAM [--control]. With --control, it sends no close_notify.
"""

import socket
import ssl
from contextlib import suppress

from media_harness import HTTP_PORTS, Cluster, fetch_url, run_script

PATH = "/hls.min.js"
REQUEST_COUNT = 5


def count_response_bytes(should_close):
    """Returns the size of the ciphertext."""
    input_buffer, output_buffer = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = ssl._create_unverified_context().wrap_bio(input_buffer, output_buffer)
    with socket.create_connection(("127.0.0.1", HTTP_PORTS[0]), timeout=5) as connection:
        while True:
            with suppress(ssl.SSLWantReadError):
                session.do_handshake()
                break
            connection.sendall(output_buffer.read())
            input_buffer.write(connection.recv(65536))
        session.write(f"GET {PATH} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
        if should_close:
            with suppress(ssl.SSLWantReadError):
                session.unwrap()
        connection.sendall(output_buffer.read())
        return sum(map(len, iter(lambda: connection.recv(65536), b"")))


def check_responses(program, directory, is_control):
    Cluster(program, directory, has_credentials=True)
    body_size = len(fetch_url(HTTP_PORTS[0], PATH, has_tls=True)[1])
    sizes = [count_response_bytes(not is_control) for _ in range(REQUEST_COUNT)]
    return min(sizes) > body_size, f"expected: over {body_size=}; actual: {sizes=}"


run_script(check_responses)
