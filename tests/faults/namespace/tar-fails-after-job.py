"""Two mounts each create 100 files in a wide directory, and end. tar then archives the directory, which nobody is
changing, and must exit with 0. With --local, only the mount that runs tar has written, and the other calls stat 20
times a second. With --alone there is no other caller. With --control, tar starts 1 s later.
"""
# Properties: seconds=20 variant=local,alone
import concurrent.futures
import os
import sys
import time

from harness import IS_CONTROL, LocalCluster, require, run_command, run_test, start_thread, write_file

ROUND_COUNT = 10


def create_files(prefix):
    for index in range(100):
        write_file(f"{prefix}{index}", b"content")


def poll_directory(path):
    while True:
        os.stat(path)
        time.sleep(0.05)


def check_tar():
    cluster = LocalCluster(6, widening_threshold=32)
    roots = [cluster.mount_volume() for _ in range(2)]
    os.mkdir(roots[0] + "/output")
    create_files(roots[0] + "/output/old")
    time.sleep(3)
    require(os.stat(roots[0] + "/output").st_nlink == 1, "the directory is not wide")
    if "--local" in sys.argv:
        start_thread(poll_directory, roots[1] + "/output")
    writer_roots = roots[:1] if {"--local", "--alone"} & set(sys.argv) else roots
    errors = []
    for round_index in range(ROUND_COUNT):
        prefixes = [f"{root}/output/{index}-" for index, root in enumerate(writer_roots)]
        for prefix in prefixes:
            run_command("sh", "-c", f"rm -f {prefix}*")
        list(concurrent.futures.ThreadPoolExecutor().map(create_files, prefixes))
        time.sleep(1 if IS_CONTROL else 0)
        result = run_command("tar", "-cf", "archive.tar", "-C", roots[0], "output", check=False)
        if result.returncode != 0:
            errors.append(result.stderr.strip())
    return errors and f"tar failed in {len(errors)} of {ROUND_COUNT} rounds: {errors[0]}"


run_test(check_tar)
