"""Puts TLS before a TCP port on loopback, with a certificate that is valid only for localhost."""

import select
import socket
import socketserver
import ssl
import subprocess
import threading
from contextlib import suppress
from pathlib import Path


class TlsProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, directory: Path, target_port: int) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.port = self.server_address[1]
        self.certificate = directory / "proxy.crt"
        # Of the clients that have sent data. One that dials an IP address has no name.
        self.server_names: set[str | None] = set()
        self._target_port = target_port
        self._handshake = threading.local()
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost",
                        "-keyout", directory / "proxy.key", "-out", self.certificate],
                       check=True, capture_output=True)
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.load_cert_chain(self.certificate, directory / "proxy.key")
        self._context.sni_callback = lambda _socket, name, _context: setattr(self._handshake, "name", name)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        with suppress(OSError), self._context.wrap_socket(request, server_side=True) as client:
            if not (data := client.recv(65536)):
                return
            self.server_names.add(self._handshake.name)
            with socket.create_connection(("127.0.0.1", self._target_port)) as target:
                target.sendall(data)
                while data:
                    source = select.select([client, target], [], [])[0][0]
                    data = source.recv(65536)
                    (target if source is client else client).sendall(data)

    def close(self) -> None:
        self.shutdown()
        self.server_close()
