"""A server for webhooks."""

import json
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any


@dataclass
class Post:
    path: str
    headers: dict[str, str]  # By their names in lower case.
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


class Receiver(ThreadingHTTPServer):
    def __init__(self, answer: Callable[[Post], int] = lambda _: 200) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.posts: list[Post] = []
        self.answer = answer  # Gives the status. It may wait.
        self.body = b""       # Of each answer.
        threading.Thread(target=self.serve_forever, args=[0.05]).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class Handler(BaseHTTPRequestHandler):
    server: Receiver
    protocol_version = "HTTP/1.1"

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def do_POST(self) -> None:
        size = int(self.headers["Content-Length"])
        post = Post(self.path, {name.lower(): value for name, value in self.headers.items()},
                    self.rfile.read(size))
        if len(post.body) < size:
            raise ConnectionError
        self.server.posts.append(post)
        self.send_response(self.server.answer(post))
        self.send_header("Location", f"{self.server.url}/elsewhere")
        self.send_header("Content-Length", str(len(self.server.body)))
        self.end_headers()
        self.wfile.write(self.server.body)

    def log_message(self, format: str, *arguments: object) -> None:
        pass
