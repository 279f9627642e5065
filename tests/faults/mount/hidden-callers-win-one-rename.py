"""Processes outside the PID namespaces of three mounts race to rename one file. Each rename must have one winner.

With --control, the mounts are in the callers' PID namespace.
"""
import collections
import errno
import multiprocessing
import os
import random
import time

# Properties: seconds=50
from harness import IS_CONTROL, LocalCluster, log, run_test

PREFIX = [] if IS_CONTROL else ["unshare", "-p", "-f", "--kill-child"]


def rename_jobs(directory, deadline, results):
    winners, errors = [], collections.Counter()
    while time.monotonic() < deadline:
        try:
            job, generation = random.choice(os.listdir(directory)).split("-")
            source, destination = (f"{directory}/{job}-{int(generation) + step}" for step in (0, 1))
            if random.random() < 0.5:
                os.stat(source)
                continue
            os.rename(source, destination)
            winners.append(os.path.basename(source))
        except FileNotFoundError:
            pass
        except OSError as error:
            errors[errno.errorcode[error.errno]] += 1
    results.put((winners, errors))


def check_renames(*mounts):
    os.mkdir(f"{mounts[0]}/q")
    open(f"{mounts[0]}/q/job-0", "w").close()
    results, deadline = multiprocessing.Queue(), time.monotonic() + 45
    for index in range(9):
        multiprocessing.Process(target=rename_jobs, args=(f"{mounts[index % 3]}/q", deadline, results)).start()
    winners, errors = [], collections.Counter()
    for _ in range(9):
        names, counts = results.get(timeout=400)
        winners += names
        errors += counts
    log(len(winners), "renames,", len(winners) - len(set(winners)), "second winners, errors:", dict(errors))
    return int(len(winners) != len(set(winners)) or bool(errors))


cluster = LocalCluster(3)
run_test(check_renames, *(cluster.mount_volume(prefix=PREFIX) for _ in range(3)))
