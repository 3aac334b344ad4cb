"""A stand-in for Confluent's schema registry, and messages written by Apache's and Google's own encoders."""

import base64
import io
import json
import struct
import subprocess
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, quote, urlsplit

import avro.io
import avro.schema
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format

from harness.changing_broker import varint


def framed(schema: int, body: bytes) -> bytes:
    return struct.pack(">bI", 0, schema) + body


class Registry(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Connection)
        self.address = f"127.0.0.1:{self.server_port}"
        self.answers: dict[str, dict[str, Any]] = {}  # By path.
        # Those of another context, by the subject and the id.
        self.in_context: dict[tuple[str, int], dict[str, Any]] = {}
        self.login: str | None = None  # As "user:password".
        self.failure: tuple[int, str] | None = None  # The answer to everything.
        threading.Thread(target=self.serve_forever, args=[0.05]).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def register(self, schema: str, subject: str = "values", references: tuple[str, ...] = (),
                 **more: str) -> int:
        """Each reference is to the subject of its name."""
        number = len(self.answers) + 1
        listed = [{"name": name, "subject": name, "version": 1} for name in references]
        answer: dict[str, Any] = {"schema": schema, **more}
        if references:
            answer["references"] = listed
        self.answers[f"/schemas/ids/{number}"] = answer
        self.answers[f"/subjects/{quote(subject, safe='')}/versions/1"] = answer
        return number

    def register_in_context(self, schema: str, subject: str, number: int, references: tuple[str, ...] = (),
                            **more: str) -> None:
        """As register(), but in the context .north, which numbers its schemas by itself."""
        listed = [{"name": name, "subject": name, "version": 1} for name in references]
        answer = self.in_context[subject, number] = {"schema": schema, "references": listed, **more}
        self.answers[f"/subjects/{quote(f':.north:{subject}', safe='')}/versions/1"] = answer

    def avro(self, schema: object, number: int | None = None) -> Callable[[object], bytes]:
        """Registers the schema, unless it has a number already, and gives its encoder."""
        known_as = number or self.register(json.dumps(schema))
        writer = avro.io.DatumWriter(avro.schema.parse(json.dumps(schema)))

        def encode(datum: object) -> bytes:
            writer.write(datum, avro.io.BinaryEncoder(body := io.BytesIO()))
            return framed(known_as, body.getvalue())

        return encode

    def protobuf(self, directory: Path, files: dict[str, str], name: str,
                 path: tuple[int, ...] = ()) -> Callable[[str], bytes]:
        """The last file imports the others. The encoder takes Protobuf's text format."""
        for place, (file, text) in enumerate(files.items()):
            (directory / file).parent.mkdir(parents=True, exist_ok=True)
            (directory / file).write_text(text)
            earlier = tuple(each for each in [*files][:place] if not each.startswith("confluent/"))
            number = self.register(text, file, earlier, schemaType="PROTOBUF")
        subprocess.run(["protoc", "--include_imports", "-ocompiled", *files], cwd=directory, check=True)
        pool = descriptor_pool.DescriptorPool()
        for each in descriptor_pb2.FileDescriptorSet.FromString((directory / "compiled").read_bytes()).file:
            pool.Add(each)
        kind = message_factory.MessageFactory(pool).GetPrototype(pool.FindMessageTypeByName(name))
        start = b"".join(map(varint, [len(path), *path]))
        return lambda text: framed(number, start + text_format.Parse(text, kind()).SerializeToString())


class Connection(BaseHTTPRequestHandler):
    server: Registry

    def answer(self) -> tuple[int, str]:
        login, path = self.server.login, self.path.split("?")[0].removeprefix("/contexts/:.:")
        if login and self.headers["Authorization"] != f"Basic {base64.b64encode(login.encode()).decode()}":
            return 401, '{"error_code": 401, "message": "Unauthorized"}'
        if path == "/contexts":
            return 200, json.dumps([".", ".north"] if self.server.in_context else ["."])
        if path.startswith("/schemas/ids/"):
            subject, number = parse_qs(urlsplit(self.path).query).get("subject", [""])[0], path.split("/")[3]
            found = self.server.in_context.get((subject, int(number)))
            if path.endswith("/versions"):
                return 200, json.dumps([{"subject": f":.north:{subject}" if found else "values"}])
            if found:
                return 200, json.dumps(found)
        if path in self.server.answers:
            return 200, json.dumps(self.server.answers[path])
        if path.startswith("/schemas/ids/") and int(path.split("/")[-1]) >= 2**31:  # No route takes that.
            return 404, '{"error_code": 404}'
        return 404, json.dumps({"error_code": 40403 if path.startswith("/schemas/") else 40401})

    def do_GET(self) -> None:
        status, body = self.server.failure or self.answer()
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, format: str, *arguments: object) -> None:
        pass
