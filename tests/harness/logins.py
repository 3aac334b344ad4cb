"""Credentials: a cluster's secret, and what HTTP clients send."""

import base64
from pathlib import Path

from harness.cluster import millrace


def new_secret(path: Path) -> Path:
    millrace("secret", path)
    return path


def basic(user: str, password: str) -> dict[str, str]:
    return {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()}
