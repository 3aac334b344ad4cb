"""A stand-in for a Kafka broker, whose topics can be changed in ways that librdkafka's mock does not allow.

It has the oldest version of each request that a consumer needs, and no producers: tests change `topics`.
As a real one, it answers a fetch with several batches.
"""

import io
import socketserver
import ssl
import struct
import threading
import time
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache

from harness.checksum import crc32c

UNKNOWN_TOPIC, OUT_OF_RANGE, DENIED, UNSUPPORTED_VERSION = 3, 1, 29, 35
PRODUCE, FETCH, LIST_OFFSETS, METADATA, COMMIT, API_VERSIONS = 0, 1, 2, 3, 8, 18


def text(value: str) -> bytes:
    return struct.pack(">h", len(value)) + value.encode()


def array(items: Iterable[bytes]) -> bytes:
    listed = list(items)
    return struct.pack(">i", len(listed)) + b"".join(listed)


def message(offset: int, value: str) -> bytes:
    body = struct.pack(">bbqii", 1, 0, 0, -1, len(value)) + value.encode()
    return struct.pack(">qiI", offset, len(body) + 4, zlib.crc32(body)) + body


def varint(number: int) -> bytes:
    rest, encoded = number << 1 ^ number >> 63, b""
    while rest >= 128:
        rest, encoded = rest >> 7, encoded + bytes([rest & 127 | 128])
    return encoded + bytes([rest])


@cache
def batch(offset: int, *values: str) -> bytes:
    """In the format since Kafka 0.11."""
    records = (b"\0\0" + varint(place) + varint(-1) + varint(len(value)) + value.encode() + b"\0"
               for place, value in enumerate(values))
    body = struct.pack(">hiqqqhii", 0, len(values) - 1, 0, 0, -1, -1, -1, len(values)) + b"".join(
        varint(len(record)) + record for record in records)
    return struct.pack(">qiibI", offset, len(body) + 9, 0, 2, crc32c(body)) + body


class Request(io.BytesIO):
    def numbers(self, layout: str) -> tuple[int, ...]:
        return struct.unpack(">" + layout, self.read(struct.calcsize(">" + layout)))

    def text(self) -> str:
        return self.read(max(self.numbers("h")[0], 0)).decode()

    def count(self) -> range:
        return range(self.numbers("i")[0])

    def by_partition(self, answer: Callable[[str, int], bytes]) -> bytes:
        """Answers a list of topics and partitions. `answer` reads whatever else the request has for each."""
        def of_topic(topic: str) -> bytes:
            numbers = (self.numbers("i")[0] for _ in self.count())
            return text(topic) + array(struct.pack(">i", each) + answer(topic, each) for each in numbers)

        return array(of_topic(self.text()) for _ in self.count())


class ChangingBroker(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, batch_size: int | None = None, tls: ssl.SSLContext | None = None) -> None:
        """Without a `batch_size`, messages have the format from before Kafka 0.11."""
        super().__init__(("127.0.0.1", 0), Connection)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.port: int = self.socket.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        self.topics: dict[str, list[list[str]]] = {}  # The messages of each partition.
        self.offsets: dict[tuple[str, int], tuple[int, str]] = {}  # With their metadata, for any group.
        self.batch_size = batch_size
        self.first: dict[str, int] = {}  # By topic: retention has deleted the messages before this offset.
        self.damage: dict[int, int] = {}  # By a batch's offset: the place of a byte that is wrong.
        self.open_from: dict[int, int] = {}  # By partition: the offset at which a transaction is open.
        self.missing_as = UNKNOWN_TOPIC  # What it says of a topic that it lacks.
        self.lagging_answers = 0  # So many fetches of a message find the high watermark before it.
        self.seconds_per_answer = 0.0  # For a fetch that has messages.
        self.remote_before = 0  # Older messages come only to a fetch that may wait 0.2 s.
        self.fetch_bytes_asked: set[int] = set()
        self.keeps_offsets = True
        self.bytes_served = 0
        self.commits = 0
        self.served = 0  # How far the last fetch went.
        self.answers: dict[int, tuple[int, Callable[[Request], bytes]]] = {
            1: (0, self.fetch), 2: (1, self.list_offsets), 3: (0, self.metadata), 8: (2, self.commit),
            9: (1, self.committed), 10: (0, lambda _: b"\0\0" + self.itself()), 18: (0, self.versions)}
        if batch_size:
            # librdkafka reads that format only from a broker that could also be sent it.
            self.answers |= {PRODUCE: (3, lambda _: b""), FETCH: (4, self.fetch),
                             LIST_OFFSETS: (2, self.list_offsets)}
        threading.Thread(target=self.serve_forever, args=[0.05]).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def delete(self, topic: str) -> None:
        """Kafka deletes the offsets with their topic."""
        del self.topics[topic]
        self.offsets = {key: offset for key, offset in self.offsets.items() if key[0] != topic}

    def log(self, topic: str, number: int) -> list[str] | None:
        return dict(enumerate(self.topics.get(topic, []))).get(number)

    def itself(self) -> bytes:
        return struct.pack(">i", 1) + text("127.0.0.1") + struct.pack(">i", self.port)

    def versions(self, request: Request) -> bytes:
        too_new = request.getvalue()[2:4] != b"\0\0"
        return struct.pack(">h", UNSUPPORTED_VERSION * too_new) + array(
            struct.pack(">hhh", key, 0, version) for key, (version, _) in self.answers.items())

    def metadata(self, request: Request) -> bytes:
        def of_topic(topic: str) -> bytes:
            logs = self.topics.get(topic, [])
            return struct.pack(">h", 0 if logs else self.missing_as) + text(topic) + array(
                struct.pack(">h6i", 0, number, 1, 1, 1, 1, 1) for number in range(len(logs)))

        return array([self.itself()]) + array(of_topic(request.text()) for _ in request.count())

    def stored(self, log: list[str], offset: int) -> bytes:
        size = self.batch_size or 1
        data = bytearray(batch(offset, *log[offset:offset + size]) if self.batch_size
                         else message(offset, log[offset]))
        if offset in self.damage:
            data[self.damage[offset]] ^= 64
        return data

    def fetch(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            found, (offset, bytes_max) = self.log(topic, number), request.numbers("qi")
            log, size = [*(found or [])], self.batch_size or 1
            error = (UNKNOWN_TOPIC if found is None
                     else 0 if self.first.get(topic, 0) <= offset <= len(log) else OUT_OF_RANGE)
            if self.lagging_answers and offset < len(log):
                self.lagging_answers, log = self.lagging_answers - 1, log[:offset]
            end, log = -1 if error else len(log), log[:self.open_from.get(number)]
            starts = range(offset // size * size, len(log), size) if not error and offset < len(log) else ()
            if offset < self.remote_before and wait_millis < 200:
                starts = ()
            data = b"".join(self.stored(log, start) for start in starts)[:bytes_max]
            self.bytes_served += len(data)
            self.served = len(log) if data else self.served
            time.sleep(self.seconds_per_answer if data else 0)
            transactions = struct.pack(">qi", min(end, len(log)), 0) if self.batch_size else b""
            return struct.pack(">hq", error, end) + transactions + struct.pack(">i", len(data)) + data

        _, wait_millis, _, *limits = request.numbers("iiiib" if self.batch_size else "iii")
        self.fetch_bytes_asked.update(limits[:1])
        time.sleep(wait_millis / 1000)
        throttled = struct.pack(">i", 0) if self.batch_size else b""
        return throttled + request.by_partition(answer)

    def list_offsets(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            log, at_end = self.log(topic, number), request.numbers("q") == (-1,)
            readable = (log or [])[:self.open_from.get(number) if committed_only else None]
            offset = len(readable) if at_end else self.first.get(topic, 0)
            return struct.pack(">hqq", UNKNOWN_TOPIC if log is None else 0, -1, offset)

        committed_only = request.numbers("ib" if self.batch_size else "i")[1:] == (1,)
        throttled = struct.pack(">i", 0) if self.batch_size else b""
        return throttled + request.by_partition(answer)

    def commit(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            offset = request.numbers("q")[0], request.text()
            if self.keeps_offsets:
                self.offsets[topic, number] = offset
            return b"\0\0"

        request.text(), request.numbers("i"), request.text(), request.numbers("q")
        reply = request.by_partition(answer)
        self.commits += 1
        return reply

    def committed(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            offset, metadata = self.offsets.get((topic, number), (-1, ""))
            return struct.pack(">q", offset) + text(metadata) + b"\0\0"

        request.text()
        return request.by_partition(answer)


class Connection(socketserver.StreamRequestHandler):
    server: ChangingBroker
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with suppress(ConnectionError, ssl.SSLError):
            while size := self.rfile.read(4):
                request = Request(self.rfile.read(int.from_bytes(size, "big")))
                key, _, number = request.numbers("hhi")
                request.text()
                reply = self.server.answers[key][1](request)
                self.wfile.write(struct.pack(">ii", len(reply) + 4, number) + reply)
