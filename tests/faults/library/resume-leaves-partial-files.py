"""Kills a copy of hard-linked files, resumes it, and compares the names of the copy with those of the source.

With --control each file has one link.
"""
import os
import subprocess
import time

# Properties: seconds=10
from harness import IS_CONTROL, MIB, SHOAL, TEST_DIRECTORY, LocalCluster, log, run_shoal, run_test, write_file

FILE_COUNT = 40
LINK_COUNT = 1 if IS_CONTROL else 8
ROUND_COUNT = 5


def list_paths(root):
    return {os.path.relpath(f"{path}/{name}", root) for path, _, names in os.walk(root) for name in names}


def test_resume():
    cluster = LocalCluster(3)
    mount, source = cluster.mount_volume("mount"), TEST_DIRECTORY + "/source"
    for file_index in range(FILE_COUNT):
        write_file(f"{source}/0/file-{file_index}", b"x" * (2 * MIB))
        for link_index in range(1, LINK_COUNT):
            os.makedirs(f"{source}/{link_index}", exist_ok=True)
            os.link(f"{source}/0/file-{file_index}", f"{source}/{link_index}/file-{file_index}")
    extra_counts = []
    for round_index in range(ROUND_COUNT):
        copy = f"{mount}/copy-{round_index}"
        process = subprocess.Popen([SHOAL, "cp", "-q", source, copy])
        deadline = time.monotonic() + 20
        while (
            process.poll() is None
            and time.monotonic() < deadline
            and not any("/.file-" in path for path in list_paths(copy))
        ):
            time.sleep(0.005)
        process.kill()
        process.wait()
        run_shoal("cp", "--resume", source, copy)
        extra_paths = sorted(list_paths(copy) - list_paths(source))
        log(f"round {round_index}: --resume exited with 0; {len(extra_paths)} extra files {extra_paths[:2]}")
        extra_counts.append(len(extra_paths))
    return any(extra_counts) and f"partial files that remain after a complete copy: {extra_counts}"


run_test(test_resume)
