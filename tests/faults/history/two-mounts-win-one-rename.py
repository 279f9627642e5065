"""Processes on three mounts race to rename job-N to job-N+1. Only one may succeed for each N."""
# Properties: seconds=120
import collections
import multiprocessing
import os
import random
import time

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, require, run_test

DURATION_SECONDS = 120
JOB_COUNT = 4


def rename_jobs(directory, deadline, winners):
    while time.monotonic() < deadline:
        job, generation = random.choice(os.listdir(directory)).split("-")
        source, destination = (f"{directory}/{job}-{int(generation) + step}" for step in (0, 1))
        if random.random() < 0.6:
            os.path.exists(source)
            os.path.exists(destination)
            continue
        try:
            os.rename(source, destination)
            winners.put((os.path.basename(source), directory))
        except FileNotFoundError:
            pass
        time.sleep(random.expovariate(100))


def run_race():
    cluster = LocalCluster(9)
    for index in range(3):
        cluster.add_mount(f"mount{index}")
    os.mkdir(f"{TEST_DIRECTORY}/mount0/queue")
    for job in range(JOB_COUNT):
        open(f"{TEST_DIRECTORY}/mount0/queue/job{job}-0", "w").close()
    mount_count = 1 if IS_CONTROL else 3
    winners, deadline = multiprocessing.SimpleQueue(), time.monotonic() + DURATION_SECONDS
    workers = [
        multiprocessing.Process(
            target=rename_jobs, args=(f"{TEST_DIRECTORY}/mount{index % mount_count}/queue", deadline, winners)
        )
        for index in range(9)
    ]
    for worker in workers:
        worker.start()
    directories_by_name, duplicate = collections.defaultdict(list), None
    while not duplicate and (any(worker.is_alive() for worker in workers) or not winners.empty()):
        if winners.empty():
            time.sleep(0.01)
            continue
        name, directory = winners.get()
        directories_by_name[name].append(os.path.relpath(directory, TEST_DIRECTORY))
        duplicate = name if len(directories_by_name[name]) > 1 else None
    has_failed_worker = any(worker.exitcode for worker in workers)
    for worker in workers:
        worker.kill()
        worker.join()
    if duplicate:
        return f"{duplicate} was renamed by {directories_by_name[duplicate]}, after {len(directories_by_name)} renames"
    require(directories_by_name and not has_failed_worker, "a call failed, or no rename succeeded")


run_test(run_race)
