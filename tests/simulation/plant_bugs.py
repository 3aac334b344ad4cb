#!/usr/bin/python3
"""Shows that the simulation can fail: applies each patch in planted/ to a copy of the sources, and
expects some seed to catch it. A bug that is out of its reach must fail the tests of its own layer."""

import argparse
import filecmp
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from simulate import ROOT, run_seeds

COPY = ROOT / "build/planted"
PATCHES = sorted((ROOT / "tests/simulation/planted").glob("*.patch"))


def copy_sources() -> None:
    """Unchanged files keep their times, so that they are not built again."""
    listing = subprocess.check_output(["git", "ls-files", "--cached", "--others", "--exclude-standard"],
                                      cwd=ROOT, text=True)
    names = {Path(name) for name in listing.splitlines() if (ROOT / name).is_file()}
    for name in names:
        if not (COPY / name).exists() or not filecmp.cmp(ROOT / name, COPY / name, shallow=False):
            (COPY / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(ROOT / name, COPY / name)
    for copied in (COPY / "src").rglob("*"):
        if copied.is_file() and copied.relative_to(COPY) not in names:
            copied.unlink()


def run(*command: object) -> None:
    done = subprocess.run([*map(str, command)], cwd=COPY, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{' '.join(map(str, command))} failed:\n{done.stdout[-4000:]}{done.stderr[-4000:]}")


def build(jobs: int, target: str) -> Path:
    run("ninja", "-C", "build/release", "-j", jobs, target)
    return COPY / "build/release/bin" / target


def patch_options(patch: Path) -> list[str]:
    return ["--strip=1", "--no-backup-if-mismatch", "--force", f"--input={patch}"]


def catch_in_simulation(seeds: int, jobs: int) -> str:
    results, _ = run_seeds(build(jobs, "millrace_simulate"), range(seeds), jobs, failures_max=1)
    if not results.failures:
        return ""
    seed, text = min(results.failures.items())
    return f"seed {seed}: {text.splitlines()[0][:150]}"


def catch_in_layer(patch: Path, jobs: int) -> str:
    layer = re.findall(r"^--- a/src/(\w+)", patch.read_text(), re.MULTILINE)[0]
    done = subprocess.run([build(jobs, f"{layer}_test")], cwd=COPY / "src" / layer, capture_output=True,
                          text=True)
    failed = sorted(set(re.findall(r"FAILED +\] ([\w/]+\.\w+)", done.stdout)))
    return "" if done.returncode == 0 else ", ".join(failed) or done.stderr[-150:].strip()


def is_caught(patch: Path, seeds: int, jobs: int) -> bool:
    options = patch_options(patch)
    run("patch", *options)
    try:
        catcher = catch_in_simulation(seeds, jobs) or catch_in_layer(patch, jobs)
    finally:
        run("patch", "--reverse", *options)
    print(f"{patch.stem}: {f'caught by {catcher}' if catcher else 'NOT CAUGHT'}", flush=True)
    return bool(catcher)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patches", nargs="*", type=Path, default=PATCHES)
    parser.add_argument("--seeds", type=int, default=1000, help="the most to try for each")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    args = parser.parse_args()

    copy_sources()
    # With the usual flags, so that the compiler's cache serves. Only then are warnings turned off, since a
    # bug may leave a variable unused.
    run("cmake", "--preset", "release")
    build(args.jobs, "millrace_simulate")
    os.environ["CCC_OVERRIDE_OPTIONS"] = "# +-w"
    caught = [is_caught(patch.resolve(), args.seeds, args.jobs) for patch in args.patches]
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
