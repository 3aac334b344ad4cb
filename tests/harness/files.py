"""The files of nodes that are running."""

import glob
from pathlib import Path


def files_under(directory: Path, pattern: str = "**/*") -> set[Path]:
    """Unlike Path.glob(), it bears directories that vanish meanwhile."""
    names = glob.glob(pattern, root_dir=directory, recursive=True, include_hidden=True)
    return {directory / name for name in names}
