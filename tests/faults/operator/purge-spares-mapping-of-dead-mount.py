"""A host dies while a job has a file mapped for writing. A later `shoal find --delete` must remove the file. With
--control, the job ends before its host.
"""
# Properties: seconds=70
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, LocalCluster, log, require, run_shoal, run_test, write_file

JOB = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[0] = 1
mapping.flush()
mapping[0] = 2
print("stored", flush=True)
sys.stdin.read()
"""


def check_promise():
    cluster = LocalCluster(3)
    directory, job_mount = cluster.mount_volume() + "/scratch", cluster.add_mount()
    write_file(job_mount.path + "/scratch/index", bytes(8192))
    command = [sys.executable, "-c", JOB, job_mount.path + "/scratch/index"]
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(job.stdout.readline() == b"stored\n", "the job failed")
    if IS_CONTROL:
        job.communicate()
        time.sleep(5)
    job_mount.process.kill()
    job.kill()
    for _ in range(2):
        time.sleep(30)
        log(run_shoal("find", directory, "--name", "index", "--delete").stderr)
    if os.listdir(directory):
        return "two purges, 30 s and 60 s after the death of the mount, spared its file"


run_test(check_promise)
