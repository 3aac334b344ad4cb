"""librdkafka's mock of a Kafka cluster, served on loopback from this process, and kcat to talk to it."""

import ctypes
import socket
import struct
import subprocess
from collections.abc import Iterable
from contextlib import closing

from confluent_kafka import Consumer, Producer, TopicPartition

_library = ctypes.CDLL("librdkafka.so.1")
for _name in ("rd_kafka_new", "rd_kafka_mock_cluster_new", "rd_kafka_conf_new"):
    getattr(_library, _name).restype = ctypes.c_void_p
_library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p

_BROKER_ID = 1


class Broker:
    def __init__(self, brokers: int = 1) -> None:
        config = ctypes.c_void_p(_library.rd_kafka_conf_new())
        _library.rd_kafka_conf_set(config, b"log_level", b"0", None, ctypes.c_size_t(0))
        self._handle = ctypes.c_void_p(_library.rd_kafka_new(0, config, None, ctypes.c_size_t(0)))
        self._mock = ctypes.c_void_p(_library.rd_kafka_mock_cluster_new(self._handle, brokers))
        self.address: str = _library.rd_kafka_mock_cluster_bootstraps(self._mock).decode()

    def create_topic(self, topic: str, partitions: int) -> None:
        assert _library.rd_kafka_mock_topic_create(self._mock, topic.encode(), partitions, 1) == 0

    def place(self, topic: str, leaders: Iterable[int], group: str) -> None:
        """Gives each partition its broker, counted from 1, and the group the first."""
        _library.rd_kafka_mock_coordinator_set(self._mock, b"group", group.encode(), _BROKER_ID)
        for partition, leader in enumerate(leaders):
            _library.rd_kafka_mock_partition_set_leader(self._mock, topic.encode(), partition, leader)

    def stop(self, broker: int = _BROKER_ID) -> None:
        _library.rd_kafka_mock_broker_set_down(self._mock, broker)

    def delay(self, broker: int, seconds: int) -> None:
        _library.rd_kafka_mock_broker_set_rtt(self._mock, broker, seconds * 1000)

    def start(self, broker: int = _BROKER_ID) -> None:
        _library.rd_kafka_mock_broker_set_up(self._mock, broker)

    def produce(self, topic: str, partition: int, messages: Iterable[str | bytes], *options: str) -> None:
        data = b"|".join(text.encode() if isinstance(text, str) else text for text in messages)
        subprocess.run(["kcat", "-q", "-F", "/dev/null", "-b", self.address, "-P", "-t", topic,
                        "-p", str(partition), "-D", "|", *options], input=data, check=True, timeout=60)

    def send(self, topic: str, values: Iterable[bytes], **more: object) -> None:
        """Any bytes, to the first partition. `more` may have a key, headers and a timestamp."""
        producer = Producer({"bootstrap.servers": self.address})
        producer.list_topics(topic, timeout=60)
        for value in values:
            producer.produce(topic, value, partition=0, **more)
        assert producer.flush(60) == 0

    def produce_damaged(self, topic: str, partition: int) -> None:
        """A batch that fails its checksum. No producer would send it, and the mock does not look."""
        batch = struct.pack(">ibIhiqqqhii", 0, 2, 0, 0, 0, 0, 0, -1, -1, -1, 1) + b"\x10\0\0\0\x01\x04{}\0"
        batch = struct.pack(">qi", 0, len(batch)) + batch
        request = struct.pack(">hhihhhiih", 0, 3, 1, -1, -1, 1, 1000, 1, len(topic)) + topic.encode()
        request += struct.pack(">iii", 1, partition, len(batch)) + batch
        host, port = self.address.split(":")
        with socket.create_connection((host, int(port)), timeout=60) as connection:
            connection.sendall(struct.pack(">i", len(request)) + request)
            assert connection.recv(4)

    def committed(self, topic: str, partition: int, group: str) -> int:
        """Negative if there is no offset. This only looks, whereas kcat would commit what it read."""
        with closing(Consumer({"bootstrap.servers": self.address, "group.id": group})) as consumer:
            return int(consumer.committed([TopicPartition(topic, partition)], timeout=60)[0].offset)

    def close(self) -> None:
        _library.rd_kafka_mock_cluster_destroy(self._mock)
        _library.rd_kafka_destroy(self._handle)
