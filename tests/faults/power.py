"""A file system for one node, which can lose power. Mounting it needs root."""

from __future__ import annotations

import fcntl
import os
import struct
import subprocess
from pathlib import Path

SIZE = 16 << 30   # The image is sparse.
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class OwnDisk:
    def __init__(self, directory: Path) -> None:
        self._directory, self._image = directory, directory.with_suffix(".ext4")
        with self._image.open("xb") as image:
            image.truncate(SIZE)
        subprocess.run(["mkfs.ext4", "-q", self._image], check=True)
        directory.mkdir()
        self._mount()

    def _mount(self) -> None:
        """The kernel commits its journal only when asked to, so that no missing sync goes unpunished."""
        subprocess.run(["mount", "-o", "loop,commit=600,noauto_da_alloc", self._image, self._directory],
                       check=True)

    def lose_power(self) -> None:
        """Drops what was not synced. The node must be down."""
        handle = os.open(self._directory, os.O_RDONLY)
        try:
            fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(handle)
        self.close()
        self._mount()

    def close(self) -> None:
        subprocess.run(["umount", self._directory], check=True)
