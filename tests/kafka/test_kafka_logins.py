"""Logins to a Kafka broker."""

import ctypes
import ssl
import struct
import subprocess
from contextlib import closing
from pathlib import Path

from harness.changing_broker import ChangingBroker, Request, array, text
from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters

SASL_HANDSHAKE, SASL_AUTHENTICATE, JOIN_GROUP, LOGIN_FAILED = 17, 36, 11, 58
HAS_OLD_LIBRARY = ctypes.CDLL("librdkafka.so.1").rd_kafka_version() < 0x02060100


@known_issue("K47: librdkafka before 2.6.1 sends its nonce twice", applies=HAS_OLD_LIBRARY)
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
        if HAS_OLD_LIBRARY:
            eventually(lambda: cluster[0].sql("SELECT 1 FROM millrace.subscriptions WHERE error ~ '2.6.1'"))
    with where_it_shows():
        assert returned[0] in given


def test_a_whole_chain_of_certificates_is_sent(cluster: Cluster, tmp_path: Path) -> None:
    for name, issuer in ("root", None), ("middle", "root"), ("own", "middle"):
        signer = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}",
                        "-keyout", f"{name}.key", "-out", f"{name}.pem", *signer],
                       cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "root.pem", tmp_path / "root.key")
    context.load_verify_locations(tmp_path / "root.pem")
    context.verify_mode = ssl.CERT_REQUIRED
    root, middle, own, key = ((tmp_path / name).read_text()
                              for name in ("root.pem", "middle.pem", "own.pem", "own.key"))
    with closing(ChangingBroker(tls=context)) as broker:
        table = Meters(cluster[0]).table
        broker.topics["t"] = [[]]
        cluster[0].sql(f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers={broker.address}
                           security.protocol=ssl ssl.endpoint.identification.algorithm=none
                           ssl.ca.pem="{root}" ssl.certificate.pem="{own}{middle}" ssl.key.pem="{key}"'
                           PUBLICATION t WITH (table = '{table}', readers = 1)""")
        health = "SELECT state, lag FROM millrace.subscriptions"
        eventually(lambda: cluster[0].sql(health) == [("running", 0)])
