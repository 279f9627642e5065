"""Two mounts fill a wide directory that is a target of make, and end. Its source file is then edited. A second later,
make must find the directory older than its source. With --control, the edit comes 1 s after the last change.
"""
# Properties: seconds=25
import concurrent.futures
import os
import time

from harness import IS_CONTROL, LocalCluster, require, run_command, run_test, write_file

ROUND_COUNT = 10


def create_files(prefix):
    for index in range(100):
        write_file(f"{prefix}{index}", b"content")


def check_make():
    cluster = LocalCluster(6, widening_threshold=32)
    roots = [cluster.mount_volume() for _ in range(2)]
    write_file(roots[0] + "/Makefile", b"output: source\n\ttrue\n")
    os.mkdir(roots[0] + "/output")
    create_files(roots[0] + "/output/old")
    time.sleep(3)
    require(os.stat(roots[0] + "/output").st_nlink == 1, "the directory is not wide")
    skip_count = 0
    for round_index in range(ROUND_COUNT):
        prefixes = [f"{root}/output/{round_index}-{index}-" for index, root in enumerate(roots)]
        list(concurrent.futures.ThreadPoolExecutor().map(create_files, prefixes))
        time.sleep(1 if IS_CONTROL else 0.1)
        write_file(roots[0] + "/source", b"edited")
        time.sleep(1)
        skip_count += run_command("make", "--question", "-C", roots[0], check=False).returncode != 1
    return skip_count and f"make skips the rebuild in {skip_count} of {ROUND_COUNT} rounds"


run_test(check_make)
