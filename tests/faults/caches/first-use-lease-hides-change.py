"""After its first use of a quiet directory, a mount misses a change of that directory or of a file in it."""
# Properties: seconds=15 cores=1
import contextlib
import itertools
import os
import time

from harness import Cluster, require, run_test

FILE_COUNT = 5
# Only a directory on its parent's set gets its change time in the rename's commit.
REPETITION_COUNT = 6
QUIET_SECONDS = 1.5


def append_byte(path):
    with open(path, "ab") as file:
        file.write(b"x")


CHANGES = {
    "rename": lambda case: os.rename(f"{case}/used", f"{case}/renamed"),
    "move": lambda case: os.rename(f"{case}/used", f"{case}/other/used"),
    "chmod": lambda case: os.chmod(f"{case}/used", 0o700),
    "utime": lambda case: os.utime(f"{case}/used", (1, 2)),
    "create": lambda case: append_byte(f"{case}/used/new"),
    "unlink": lambda case: os.unlink(f"{case}/used/3"),
    "replace": lambda case: os.rename(f"{case}/used/4", f"{case}/used/3"),
    "link": lambda case: os.link(f"{case}/used/3", f"{case}/other/3"),
    "append": lambda case: append_byte(f"{case}/used/3"),
}
NEW_PATHS = {"rename": "renamed", "move": "other/used"}


def select_fields(status):
    return status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def describe_directory(descriptor):
    description = {".": select_fields(os.fstat(descriptor))}
    for name in ("3", "4", "new"):
        with contextlib.suppress(FileNotFoundError):
            description[name] = select_fields(os.stat(name, dir_fd=descriptor))
    return description | {"listing": sorted(os.listdir(descriptor))}


@contextlib.contextmanager
def open_directory(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def test_changes():
    cluster = Cluster()
    cluster.create_volume(6)
    writer, reader, verifier = (cluster.mount_volume() for _ in range(3))
    cases = {f"{kind}-{index}": kind for index, kind in itertools.product(range(REPETITION_COUNT), CHANGES)}
    for case in cases:
        os.makedirs(f"{writer}/{case}/used")
        os.mkdir(f"{writer}/{case}/other")
        for file_index in range(FILE_COUNT):
            append_byte(f"{writer}/{case}/used/{file_index}")
    time.sleep(QUIET_SECONDS)
    violations = []
    for case, kind in cases.items():
        with open_directory(f"{reader}/{case}/used") as descriptor:
            # These lookups make the mount lease the other files too.
            for name in ("2", "0", "1"):
                os.stat(name, dir_fd=descriptor)
            CHANGES[kind](f"{writer}/{case}")
            actual = describe_directory(descriptor)
        with open_directory(f"{verifier}/{case}/{NEW_PATHS.get(kind, 'used')}") as descriptor:
            expected = describe_directory(descriptor)
        if actual != expected:
            violations.append(f"case={case}: actual={actual}, expected={expected}")
    require(cluster.get_counters()["request_counts"].get("acknowledge_recall"), "no change recalled a short lease")
    return violations


run_test(test_changes)
