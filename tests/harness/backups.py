"""What the tests of backups share."""

from typing import Any

from .cluster import millrace


def names(location: object, **options: Any) -> list[str]:
    """Oldest first. `options` go to subprocess.run."""
    listed = millrace("backup", location, "--list", **options).stdout
    return [line.split()[0] for line in listed.splitlines()[1:]]
