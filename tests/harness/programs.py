"""Other builds of the program: earlier releases, and those that are made by changing its file."""

import os
import struct
from pathlib import Path

from .cluster import ROOT

PREVIOUS = Path(os.environ.get("MILLRACE_PREVIOUS", ROOT / "build/releases/millrace-0.5.1"))
# The newest whose clusters must stop for an upgrade. It leaves states that later releases no longer make.
RELEASE_0_5_0 = PREVIOUS.with_name("millrace-0.5.0")
# The preview of 0.6, which has layout 8.
PREVIEW = PREVIOUS.with_name("millrace-layout8")


def with_india_an_hour_later(program: bytes) -> bytes:
    """A zone's file has its offsets shortly before its last line."""
    old, new = (struct.pack(">i", minutes * 60) for minutes in (330, 390))
    *parts, rest = program.split(b"\nIST-5:30\n")
    assert parts
    return b"\nIST-6:30\n".join([*(part[:-100] + part[-100:].replace(old, new) for part in parts), rest])


def with_next_layout(program: bytes) -> bytes:
    label = b"millrace newest layout:\0"
    before, after = program.split(label)
    [layout] = struct.unpack_from("<I", after)
    return before + label + struct.pack("<I", layout + 1) + after[4:]
