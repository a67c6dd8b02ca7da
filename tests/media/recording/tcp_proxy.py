"""Forwards TCP connections on loopback, until it silently stops."""

import select
import socket
import socketserver
import threading
from contextlib import suppress


class TcpProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, target_address: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self._target_port = int(target_address.rpartition(":")[2])
        self._is_cut = False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def cut_connections(self) -> None:
        """Discards all further data, as a partition does."""
        self._is_cut = True

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        with suppress(OSError), socket.create_connection(("127.0.0.1", self._target_port)) as target:
            while data := (source := select.select([request, target], [], [])[0][0]).recv(65536):
                if not self._is_cut:
                    (target if source is request else request).sendall(data)

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()
