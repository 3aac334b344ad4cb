"""A stand-in for a Kafka broker that has transactions. librdkafka's mock accepts them, but fences no
producer, and shows aborted messages to every consumer.

It follows KIP-98: markers in the log, a last stable offset, and the aborted transactions with each fetch.
"""

import struct
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from harness.changing_broker import (FETCH, LIST_OFFSETS, OUT_OF_RANGE, PRODUCE, ChangingBroker, Request,
                                     array, text, varint)
from harness.checksum import crc32c

FIND_COORDINATOR, INIT_PRODUCER, ADD_PARTITIONS, END_TRANSACTION, DESCRIBE_CONFIGS = 10, 22, 24, 26, 32
FENCED, INVALID_STATE, CONCURRENT_TRANSACTIONS = 47, 48, 51
NOT_THROTTLED = struct.pack(">i", 0)
Partition = tuple[str, int]


@dataclass
class Message:
    topic: str
    key: bytes
    value: bytes | None
    headers: dict[str, str]
    partition: int
    offset: int


@dataclass
class Log:
    first: int = 0
    end: int = 0
    batches: list[tuple[int, bytes]] = field(default_factory=list)  # With the offset after each.
    aborted: list[tuple[int, int, int]] = field(default_factory=list)  # Producer, first offset and marker's.


@dataclass
class Producer:
    number: int
    epoch: int = -1
    # Of its open transaction: the partitions, each with its first offset once it has one, and the messages.
    partitions: dict[Partition, int | None] = field(default_factory=dict)
    messages: list[Message] = field(default_factory=list)
    offsets: dict[tuple[Partition, int], int] = field(default_factory=dict)  # By a batch's sequence number.


def messages_in(topic: str, partition: int, offset: int, batch: bytes) -> Iterator[Message]:
    records = Request(batch[57:])

    def number() -> int:
        value = shift = 0
        while (byte := records.read(1)[0]) >= 128:
            value, shift = value | (byte & 127) << shift, shift + 7
        value |= byte << shift
        return value >> 1 ^ -(value & 1)

    def sized() -> bytes | None:
        return None if (size := number()) < 0 else records.read(size)

    for place in records.count():
        number(), records.read(1), number(), number()
        yield Message(topic, sized() or b"", sized(),
                      {(sized() or b"").decode(): (sized() or b"").decode() for _ in range(number())},
                      partition, offset + place)


def marker(producer: Producer, commits: bool) -> bytes:
    record = b"\0\0\0" + varint(4) + struct.pack(">hh", 0, commits) + varint(6) + bytes(6) + b"\0"
    body = struct.pack(">hiqqqhii", 0x30, 0, 0, 0, producer.number, producer.epoch, -1, 1)
    body += varint(len(record)) + record
    return struct.pack(">qiibI", 0, len(body) + 9, 0, 2, crc32c(body)) + body


class TransactionalBroker(ChangingBroker):
    def __init__(self, on_commit: Callable[[list[Message]], object] = lambda _: None) -> None:
        super().__init__(batch_size=1)
        self.on_commit = on_commit
        self.delivered: list[Message] = []  # Those that are committed.
        self.written = 0                    # Messages, with those that are not.
        self.policies: dict[str, str] = {}  # By topic: its cleanup.policy, which is only reported.
        self.fenced = 0                     # Requests of producers that had been replaced.
        self.batches_per_fetch: int | None = None
        # Called before a commit is made, and after. They may wait, or raise ConnectionError.
        self.before_commit: Callable[[], object] = lambda: None
        self.after_commit: Callable[[], object] = lambda: None
        self._logs: dict[Partition, Log] = {}
        self._producers: dict[str, Producer] = {}
        self._changed = threading.Condition()
        self.answers |= {
            PRODUCE: (3, self._produce), FETCH: (4, self._fetch), LIST_OFFSETS: (2, self._list_offsets),
            FIND_COORDINATOR: (1, lambda _: NOT_THROTTLED + b"\0\0" + text("") + self.itself()),
            INIT_PRODUCER: (0, self._init_producer), ADD_PARTITIONS: (0, self._add_partitions),
            END_TRANSACTION: (0, self._end_transaction), DESCRIBE_CONFIGS: (0, self._describe_configs)}

    def create_topic(self, topic: str, partitions: int, policy: str = "compact") -> None:
        """It takes the place of any that has the name."""
        with self._changed:
            self._logs |= {(topic, number): Log() for number in range(partitions)}
            self.topics[topic] = [[] for _ in range(partitions)]
            self.policies[topic] = policy

    def add_partition(self, topic: str) -> None:
        with self._changed:
            self._logs[topic, len(self.topics[topic])] = Log()
            self.topics[topic].append([])

    def cut(self, topic: str, before: int | None = None) -> None:
        """Deletes each partition's messages before that offset, or all that no open transaction holds."""
        with self._changed:
            for number in range(len(self.topics[topic])):
                self._logs[topic, number].first = before or self._stable_end((topic, number))

    def lengthen(self, topic: str, offsets: int) -> None:
        """As another producer's transactions would."""
        with self._changed:
            for number in [*range(len(self.topics[topic]))] * offsets:
                self._append((topic, number), marker(Producer(999, 0), commits=True))

    def count_batches(self) -> int:
        return sum(len(log.batches) for log in self._logs.values())

    def _describe_configs(self, request: Request) -> bytes:
        def answer() -> bytes:
            kind, topic = request.read(1), request.text()
            for _ in request.count():
                request.text()
            settings = {"cleanup.policy": self.policies[topic], "delete.retention.ms": "86400000"}
            entries = [text(name) + text(value) + bytes(3) for name, value in settings.items()]
            return struct.pack(">hh", 0, -1) + kind + text(topic) + array(entries)

        return NOT_THROTTLED + array(answer() for _ in request.count())

    def _append(self, partition: Partition, batch: bytes) -> int:
        log = self._logs[partition]
        offset, log.end = log.end, log.end + struct.unpack_from(">i", batch, 57)[0]
        log.batches.append((log.end, struct.pack(">q", offset) + batch[8:]))
        return offset

    def _stable_end(self, partition: Partition) -> int:
        starts = (producer.partitions.get(partition) for producer in self._producers.values())
        return min([self._logs[partition].end, *(start for start in starts if start is not None)])

    def _finish(self, producer: Producer, commits: bool) -> None:
        for partition, first in producer.partitions.items():
            offset = self._append(partition, marker(producer, commits))
            if not commits and first is not None:
                self._logs[partition].aborted.append((producer.number, first, offset))
        if commits:
            self.delivered += producer.messages
            self.on_commit(producer.messages)
        producer.partitions, producer.messages = {}, []
        self._changed.notify_all()

    def _check(self, producer: Producer, epoch: int) -> int:
        self.fenced += epoch != producer.epoch
        return 0 if epoch == producer.epoch else FENCED

    def _init_producer(self, request: Request) -> bytes:
        with self._changed:
            producer = self._producers.setdefault(request.text(), Producer(len(self._producers) + 1))
            producer.epoch, producer.offsets = producer.epoch + 1, {}
            if producer.partitions:
                self._finish(producer, commits=False)
                return NOT_THROTTLED + struct.pack(">hqh", CONCURRENT_TRANSACTIONS, -1, -1)
            return NOT_THROTTLED + struct.pack(">hqh", 0, producer.number, producer.epoch)

    def _add_partitions(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            if not error:
                producer.partitions.setdefault((topic, number))
            return struct.pack(">h", error)

        with self._changed:
            producer = self._producers[request.text()]
            error = self._check(producer, request.numbers("qh")[1])
            return NOT_THROTTLED + request.by_partition(answer)

    def _produce(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            partition, batch = (topic, number), request.read(request.numbers("i")[0])
            epoch, sequence = struct.unpack_from(">hi", batch, 51)
            error = self._check(producer, epoch) or INVALID_STATE * (partition not in producer.partitions)
            if error:
                return struct.pack(">hqq", error, -1, -1)
            if (partition, sequence) not in producer.offsets:
                offset = producer.offsets[partition, sequence] = self._append(partition, batch)
                if producer.partitions[partition] is None:
                    producer.partitions[partition] = offset
                producer.messages += messages_in(topic, number, offset, batch)
                self.written += self._logs[partition].end - offset
            return struct.pack(">hqq", 0, producer.offsets[partition, sequence], -1)

        with self._changed:
            producer, _ = self._producers[request.text()], request.numbers("hi")
            return request.by_partition(answer) + NOT_THROTTLED

    def _end_transaction(self, request: Request) -> bytes:
        producer, (_, epoch, commits) = self._producers[request.text()], request.numbers("qhb")
        self.before_commit()
        with self._changed:
            if not (error := self._check(producer, epoch)):
                self._finish(producer, bool(commits))
        self.after_commit()
        return NOT_THROTTLED + struct.pack(">h", error)

    def _fetch(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            log, (offset, bytes_max) = self._logs[topic, number], request.numbers("qi")
            if offset < log.first:
                return struct.pack(">hqqii", OUT_OF_RANGE, -1, -1, 0, 0)
            self._changed.wait_for(lambda: offset < self._stable_end((topic, number)), wait_millis / 1000)
            stable, data = self._stable_end((topic, number)), b""
            for end, batch in [each for each in log.batches if offset < each[0]][:self.batches_per_fetch]:
                if end <= (stable if committed_only else log.end) and len(data) < bytes_max:
                    data += batch
            self.bytes_served += len(data)
            aborted = array(struct.pack(">qq", producer, first)
                            for producer, first, last in log.aborted if last >= offset and committed_only)
            return struct.pack(">hqq", 0, log.end, stable) + aborted + struct.pack(">i", len(data)) + data

        _, wait_millis, _, _, committed_only = request.numbers("iiiib")
        time.sleep(self.seconds_per_answer)
        with self._changed:
            return NOT_THROTTLED + request.by_partition(answer)

    def _list_offsets(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            end = self._stable_end((topic, number)) if committed_only else self._logs[topic, number].end
            first = self._logs[topic, number].first
            return struct.pack(">hqq", 0, -1, end if request.numbers("q") == (-1,) else first)

        committed_only = request.numbers("ib")[1]
        with self._changed:
            return NOT_THROTTLED + request.by_partition(answer)
