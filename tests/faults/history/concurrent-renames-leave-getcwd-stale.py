"""A working directory follows a rename before that returns. Here each of two mounts moves the other's working
directories.

With --control, two further mounts make the same renames, so no mount both renames and follows.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

# Properties: seconds=40 timeout=150
from harness import IS_CONTROL, LocalCluster, log, run_test

JOB_COUNT = 64


def measure_renames():
    cluster = LocalCluster(3)
    mounts = [cluster.mount_volume() for _ in range(4)]
    jobs, stale_indexes = [], []
    for index in range(JOB_COUNT):
        for path in ("running/job", "done"):
            os.makedirs(f"{mounts[index % 2]}/project{index}/{path}")
        jobs.append(subprocess.Popen(["sleep", "120"], cwd=f"{mounts[index % 2]}/project{index}/running/job"))
    time.sleep(2)

    def move_job(index):
        project, start = f"{mounts[(index + 1) % 2 + 2 * IS_CONTROL]}/project{index}", time.monotonic()
        os.rename(f"{project}/running/job", f"{project}/done/job")
        if "/done/" not in os.readlink(f"/proc/{jobs[index].pid}/cwd"):
            stale_indexes.append(index)
        return time.monotonic() - start

    try:
        durations = sorted(ThreadPoolExecutor(JOB_COUNT).map(move_job, range(JOB_COUNT)))
    finally:
        for job in jobs:
            job.kill()
    log(f"{JOB_COUNT} concurrent renames: median {durations[JOB_COUNT // 2]:.2f} s, longest {durations[-1]:.2f} s")
    log(f"{len(stale_indexes)} jobs still had the old working directory when their rename returned")
    return len(stale_indexes) > JOB_COUNT // 8


run_test(measure_renames)
