#!/usr/bin/env python3
"""The long-running process of one client host. It starts from the volume's Python environment, reads the reference
file, and holds files open. Each step then changes its directory as a shell does, and reads one of those files."""

import argparse
import contextlib
import importlib
import json
import os
import random
import time
import traceback
from collections.abc import Iterator
from pathlib import Path

MODULE_NAMES = ["csv", "dataclasses", "datetime", "decimal", "logging", "subprocess", "tempfile", "typing"]
REFERENCE_SIZE = 900 * 1024
HELD_FILE_SIZE = 4096


def generate_reference() -> bytes:
    return random.Random(0).randbytes(REFERENCE_SIZE)


def prepare_volume(root: Path) -> None:
    """Writes the reference file, and the list of the projects' output directories in order of popularity."""
    (root / "reference.dat").write_bytes(generate_reference())
    projects = sorted(root.glob("projects/files-*"), key=lambda path: int(path.name.split("-")[1]))
    with importlib.import_module("concurrent.futures").ThreadPoolExecutor(32) as executor:  # Jobs do not import it.
        directories = list(executor.map(lambda path: os.path.relpath(list(os.walk(path))[-1][0], root), projects))
    (root / "directories.json").write_text(json.dumps(directories))


def check_equal(actual: object, expected: object, subject: str) -> None:
    if actual != expected:
        raise ValueError(f"wrong answer: {subject}")


@contextlib.contextmanager
def log_event(log_path: str, start_time: float) -> Iterator[dict[str, float]]:
    """Appends the block's times to log_path. Yields a dictionary for further times."""
    event = {"start_time": start_time, "error_count": 0}
    try:
        yield event
    except (OSError, ValueError, ImportError):
        traceback.print_exc()
        event["error_count"] = 1
    with open(log_path, "a") as log:
        log.write(json.dumps({**event, "end_time": time.time()}) + "\n")


def choose_directory(directories: list[Path]) -> Path:
    return random.choices(directories, [1 / rank for rank in range(1, len(directories) + 1)])[0]


def create_held_file(directory: Path) -> tuple[int, bytes]:
    """Returns a descriptor for reading, and the file's content."""
    content = random.randbytes(HELD_FILE_SIZE)
    path = directory / f"held-{content[:8].hex()}"
    path.write_bytes(content)
    return os.open(path, os.O_RDONLY), content


def run_step(directory: Path, held_file: tuple[int, bytes]) -> None:
    check_equal(os.path.realpath(directory, strict=True), str(directory), f"realpath of {directory}")
    os.chdir(directory)
    check_equal(os.getcwd(), str(directory), f"getcwd in {directory}")
    descriptor, content = held_file
    check_equal(os.pread(descriptor, len(content) + 1, 0), content, f"content of descriptor {descriptor}")


def run_job(root: Path, options: argparse.Namespace) -> None:
    with log_event(options.start_log, options.start_time) as event:
        for name in MODULE_NAMES:
            importlib.import_module(name)
        event["import_time"] = time.time()
        if not options.skip_reference:
            reference = open(root / "reference.dat", "rb")
            check_equal(reference.read(), generate_reference(), "content of reference.dat")
        event["reference_time"] = time.time()
        directories = [root / path for path in json.loads((root / "directories.json").read_text())]
        held_files = [create_held_file(choose_directory(directories)) for _ in range(options.open_files)]
    while True:
        time.sleep(random.expovariate(1 / options.step_interval))
        with log_event(options.step_log, time.time()):
            run_step(choose_directory(directories), random.choice(held_files))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="the mount point")
    parser.add_argument("--prepare", action="store_true", help="write the shared files, and exit")
    parser.add_argument("--start-time", type=float, help="Unix time before the interpreter's start")
    parser.add_argument("--start-log")
    parser.add_argument("--step-log")
    parser.add_argument("--skip-reference", action="store_true")
    parser.add_argument("--open-files", type=int, default=20)
    parser.add_argument("--step-interval", type=float, default=20, help="mean, in seconds")
    options = parser.parse_args()
    if options.prepare:
        prepare_volume(options.root)
    else:
        run_job(options.root, options)


if __name__ == "__main__":
    main()
