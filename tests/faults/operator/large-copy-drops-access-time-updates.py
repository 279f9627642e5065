"""`shoal cp` exports 240,000 files whose access times are old, faster than a set commits the updates. The documented
purge must then remove none. With --control, five commands copy 48,000 files each.
"""
# Properties: seconds=150 cores=3
import os

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, log, run_shoal, run_test

PART_COUNT, DIRECTORY_COUNT, FILE_COUNT = 5, 60, 800


def check_promise():
    cluster = LocalCluster(3, memory="256MiB")
    options = "--config", cluster.client_config
    for part_index in range(PART_COUNT):
        for directory_index in range(DIRECTORY_COUNT):
            os.makedirs(directory := f"{TEST_DIRECTORY}/input/{part_index}/{directory_index}")
            for index in range(FILE_COUNT):
                os.mknod(path := f"{directory}/{index}")
                os.utime(path, (1000, 1000))
    run_shoal("cp", *options, TEST_DIRECTORY + "/input", "shoal:/scratch", timeout=400)
    for suffix in [f"/{index}" for index in range(PART_COUNT)] if IS_CONTROL else [""]:
        destination = f"{TEST_DIRECTORY}/output{suffix[1:]}"
        log(run_shoal("cp", *options, "shoal:/scratch" + suffix, destination, timeout=400).stdout)
    criteria = "--older-than", "30d", "--not-accessed-for", "30d"
    if paths := run_shoal("find", *options, "shoal:/scratch", *criteria, "--delete").stdout.split():
        return f"the purge removed {len(paths)} files that the copy had just read"


run_test(check_promise)
