"""Other people's readers and writers of Parquet. They need another Python, and so a process of their own."""

from __future__ import annotations

import functools
import pickle
import subprocess
import threading
from pathlib import Path
from typing import Any

from .conda import PYTHON

MEDIA_TYPE = "application/vnd.apache.parquet"
IS_AVAILABLE = PYTHON is not None

_one_at_a_time = threading.Lock()


@functools.cache
def _process() -> subprocess.Popen[bytes]:
    """It ends when this one does, and its input closes."""
    assert PYTHON
    return subprocess.Popen([PYTHON, "-I", Path(__file__).with_name("parquet_peers.py")],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def peers(function: str, *arguments: object, **options: object) -> Any:
    """Calls a function of parquet_peers.py."""
    with _one_at_a_time:
        process = _process()
        assert process.stdin and process.stdout
        pickle.dump((function, arguments, options), process.stdin)
        process.stdin.flush()
        result, failure = pickle.load(process.stdout)
    assert not failure, failure
    return result
