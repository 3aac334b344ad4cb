"""The packages that tests take from npm."""

import fcntl
import os
import shutil
import subprocess

from .cluster import ROOT


def environment_with(name: str, *packages: str) -> dict[str, str]:
    """One in which Node.js finds these packages. They are installed once, in a folder of that name."""
    folder = ROOT / "build/npm" / name
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / "installed").open("a+") as installed:
        fcntl.flock(installed, fcntl.LOCK_EX)   # Tests run side by side.
        installed.seek(0)
        if installed.read().split() != list(packages):
            assert shutil.which("npm"), "this test needs Node.js and npm"
            subprocess.run(["npm", "install", "--silent", "--ignore-scripts", "--prefix", folder, *packages],
                           check=True)
            installed.truncate(0)
            installed.write(" ".join(packages))
    return {**os.environ, "NODE_PATH": str(folder / "node_modules")}
