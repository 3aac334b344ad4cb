"""Runs clang-tidy on the sources that standard input names, except those that have passed as they are now.

Run it from the root, after a build: ninja's record of that build tells which files each source reads.
"""

import argparse
import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

BUILD = Path("build/release")
TIDY = ["clang-tidy-22", "-p", str(BUILD), "--quiet"]


def output_of(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout


@cache
def digest_of(path: str) -> str:
    return hashlib.sha256((BUILD / path).read_bytes()).hexdigest()


def files_read() -> dict[str, list[str]]:
    """For each object file and precompiled header whose record is up to date."""
    records = [record.splitlines() for record in output_of("ninja", "-C", BUILD, "-t", "deps").split("\n\n")]
    return {lines[0].partition(": #deps")[0]: [line.strip() for line in lines[1:]]
            for lines in records if lines and lines[0].endswith("(VALID)")}


def fingerprints() -> dict[Path, str]:
    """Of all that a source's verdict depends on. One that the build does not compile has none."""
    configs = [Path(".clang-tidy"), *sorted(Path("src").rglob(".clang-tidy"))]
    settings = [output_of(TIDY[0], "--version"), TIDY, *(path.read_text() for path in configs)]
    read = files_read()
    commands: dict[Path, list[str]] = {}
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        commands.setdefault(Path(entry["file"]).resolve(), []).append(entry["command"])
    found = {}
    for source, own in commands.items():
        named = re.findall(r" -o (\S+)| -include-pch -Xclang (\S+)", " ".join(own))
        made = [output or os.path.relpath(header, BUILD) for output, header in named]
        if made and all(name in read for name in made):
            inputs = sorted({path for name in made for path in read[name] if not path.endswith(".pch")})
            described = json.dumps([settings, own, inputs, list(map(digest_of, inputs))])
            found[source] = hashlib.sha256(described.encode()).hexdigest()
    return found


def check(source: Path, mark: Path | None) -> bool:
    """The mark exists once the source has passed."""
    if mark and mark.exists():
        return True
    done = subprocess.run(["chrt", "--idle", "0", *TIDY, str(source)], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if done.returncode != 0:
        print(f"{source}:\n{done.stdout}", flush=True)
    elif mark:
        mark.touch()
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("--cache", type=Path, required=True)
    args = parser.parse_args()
    args.cache.mkdir(parents=True, exist_ok=True)
    marks = {source: args.cache / fingerprint for source, fingerprint in fingerprints().items()}
    sources = [Path(line).resolve() for line in sys.stdin.read().splitlines()]
    with ThreadPoolExecutor(args.jobs) as pool:
        passed = list(pool.map(check, sources, map(marks.get, sources)))
    print(f"{sum(passed)} of {len(sources)} sources have passed.")
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
