"""Logins to a Kafka broker."""

import ctypes
import struct
from contextlib import closing

import pytest

from changing_broker import ChangingBroker, Request, array, text
from cluster import Cluster, eventually
from meters import Meters

SASL_HANDSHAKE, SASL_AUTHENTICATE, JOIN_GROUP, LOGIN_FAILED = 17, 36, 11, 58


@pytest.mark.xfail(ctypes.CDLL("librdkafka.so.1").rd_kafka_version() < 0x02060100,
                   reason="K47: librdkafka before 2.6.1 sends its nonce twice", raises=AssertionError)
def test_a_scram_login_returns_the_nonce_as_kafka_4_demands(cluster: Cluster) -> None:
    given: list[str] = []
    returned: list[str] = []

    def authenticate(request: Request) -> bytes:
        sent = request.read(request.numbers("i")[0]).decode()
        nonce = sent.split(",r=")[1].split(",")[0]
        if not sent.startswith("n,"):
            returned.append(nonce)
            return struct.pack(">h", LOGIN_FAILED) + text("enough") + struct.pack(">i", 0)
        given.append(f"{nonce}broker")
        challenge = f"r={nonce}broker,s=c2FsdA==,i=4096".encode()
        return struct.pack(">hhi", 0, -1, len(challenge)) + challenge

    with closing(ChangingBroker()) as broker:
        broker.answers |= {SASL_HANDSHAKE: (1, lambda _: b"\0\0" + array([text("SCRAM-SHA-256")])),
                           SASL_AUTHENTICATE: (0, authenticate),
                           JOIN_GROUP: (0, lambda _: b"")}  # By this librdkafka knows that it has SASL.
        table = Meters(cluster[0]).table
        cluster[0].sql(f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers={broker.address}
                           security.protocol=sasl_plaintext sasl.mechanism=SCRAM-SHA-256
                           sasl.username=ann sasl.password=hers' PUBLICATION t WITH (table = '{table}')""")
        eventually(lambda: returned)
    assert returned[0] in given
