"""A job has an untouched writable mapping, and its mount is stopped for less than 12 s. `shoal find --delete` must
spare that file. It still removes a file that another mount has open only for reading, or only for writing.

With --expired, the mount's watch has expired when the purge starts. Otherwise it does so during the purge. With
--failover, the leader is then killed.
"""
# Properties: seconds=15 variant=expired
import mmap
import os
import signal
import sys
import time

from harness import LocalCluster, log, require_timing, run_shoal, run_test, write_file

MAX_SILENCE_SECONDS = 10


def check_promise():
    cluster = LocalCluster(3)
    job_mount, directory = cluster.add_mount(), cluster.mount_volume() + "/scratch"
    for name in "mapped", "read", "written":
        write_file(f"{directory}/{name}", bytes(8192))
    os.open(directory + "/read", os.O_RDONLY)
    os.open(directory + "/written", os.O_WRONLY)
    ready_reader, ready_writer = os.pipe()
    if os.fork() == 0:  # The purge's process must not inherit a descriptor of the stopped mount.
        with mmap.mmap(os.open(job_mount.path + "/scratch/mapped", os.O_RDWR), 0):
            os.write(ready_writer, b"x")
            time.sleep(600)
    os.close(ready_writer)
    os.read(ready_reader, 1)
    time.sleep(3)

    os.kill(job_mount.process_id, signal.SIGSTOP)
    stop_time = time.monotonic()
    time.sleep(5 if "--expired" in sys.argv else 0)
    if "--failover" in sys.argv:
        os.kill(cluster.get_pid(cluster.get_leader(1)), signal.SIGKILL)
        stop_time = time.monotonic()  # The new leader starts the period again.
    log(run_shoal("find", directory, "--min-size", "1", "--delete").stderr)
    os.kill(job_mount.process_id, signal.SIGCONT)
    require_timing(time.monotonic() - stop_time < MAX_SILENCE_SECONDS, "the mount was stopped for too long")
    names = os.listdir(directory)
    return names != ["mapped"] and f"the purge left {names}"


run_test(check_promise)
