"""The rename of a directory that `shoal find --delete` is purging must return promptly. With --control, `shoal rm -r`
runs instead of the purge.
"""
# Properties: seconds=120 cores=2
import os
import subprocess
import time

from harness import (
    IS_CONTROL,
    SHOAL,
    TEST_DIRECTORY,
    LocalCluster,
    log,
    require_timing,
    run_shoal,
    run_test,
    wait_until,
    write_file,
)

ROUND_COUNT = 6
MAX_RENAME_SECONDS = 4


def check_promise():
    cluster = LocalCluster(9)
    mount_point = cluster.mount_volume()
    for directory_index in range(40):
        for index in range(500):
            write_file(path := f"{TEST_DIRECTORY}/input/run{directory_index % 4}/{directory_index}/{index}", b"x")
            os.utime(path, (1000, 1000))
    for round_index in range(ROUND_COUNT):
        os.mkdir(parent := f"{mount_point}/user{round_index}")
        run_shoal("cp", TEST_DIRECTORY + "/input", root := parent + "/scratch")
        arguments = ["rm", "-r", root] if IS_CONTROL else ["find", root, "--older-than", "30d", "--delete"]
        command = subprocess.Popen([SHOAL, *arguments, "--quiet"], stdout=subprocess.DEVNULL)
        wait_until(lambda: not os.path.exists(root + "/run0/0") or len(os.listdir(root + "/run0/0")) < 500, 0.7)
        require_timing(command.poll() is None, "the command ended before the rename")
        start_time = time.monotonic()
        os.rename(root, parent + "/keep")
        duration = time.monotonic() - start_time
        command.wait(170)
        remaining_count = sum(len(names) for _, _, names in os.walk(parent))
        log(f"the rename took {duration:.2f} s: {remaining_count=}")
        if duration > MAX_RENAME_SECONDS:
            return f"the rename took {duration:.1f} s, and {remaining_count} of 20000 files remain"


run_test(check_promise)
