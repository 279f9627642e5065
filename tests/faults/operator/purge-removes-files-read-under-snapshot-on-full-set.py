"""A set is full, and a project has a snapshot. A job reads old files and exits. The documented purge must spare them
after the removal of the snapshot. With --control, the snapshot is removed before the job.
"""
# Properties: seconds=70 needs=loop
import os
import time

from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, log, run_shoal, run_test, write_file
from harness.full_set import fill_set
from harness.trees import DAY

INPUT_COUNT = 8000


def check_promise():
    cluster = Cluster("60s", capacity=None)
    for name in "s1", "s2", "s3":
        cluster.create_disk(name, 256)
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/scratch")
    root, old_time = cluster.mount_volume() + "/scratch", time.time() - 100 * DAY
    for index in range(INPUT_COUNT):
        write_file(path := f"{TEST_DIRECTORY}/import/input/{index}", b"input")
        os.setxattr(path, "user.provenance", os.urandom(1000))
        os.utime(path, (old_time, old_time))
    run_shoal("cp", TEST_DIRECTORY + "/import", root)
    cluster.run_checked("snapshot", "create", "/scratch", "nightly")
    fill_set(cluster.connect_client())

    def remove_snapshot():
        cluster.run_checked("snapshot", "remove", "/scratch", "nightly")
        time.sleep(15)

    if IS_CONTROL:
        remove_snapshot()
    run_shoal("cp", root + "/input", TEST_DIRECTORY + "/output")
    if not IS_CONTROL:
        remove_snapshot()
    arguments = ["find", root + "/input", "--older-than", "30d", "--not-accessed-for", "30d", "--delete"]
    log(run_shoal(*arguments, check=False).stderr[-300:])
    if lost_count := INPUT_COUNT - len(os.listdir(root + "/input")):
        return f"the purge removed {lost_count} of {INPUT_COUNT} files that had been read 15 s before"


run_test(check_promise)
