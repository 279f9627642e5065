"""`shoal cp --resume` must give each directory the access time that its source had before the command. With --control,
the copy runs without --resume.
"""
# Properties: seconds=15
import os

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, run_shoal, run_test, write_file

ACCESS_TIME = 1_500_000_000
NAMES = [f"run{index}" for index in range(50)]


def check_promise():
    cluster = LocalCluster(3)
    source, destination = cluster.mount_volume() + "/runs", TEST_DIRECTORY + "/copy"
    os.mkdir(destination)
    for name in NAMES:
        write_file(f"{source}/{name}/sample", b"ACGT")
        os.utime(f"{source}/{name}", (ACCESS_TIME, ACCESS_TIME))
    run_shoal("cp", source, destination, *([] if IS_CONTROL else ["--resume"]))
    if wrong_count := sum(os.stat(f"{destination}/{name}").st_atime != ACCESS_TIME for name in NAMES):
        return f"{wrong_count} of {len(NAMES)} directories lack the access time of their source"


run_test(check_promise)
