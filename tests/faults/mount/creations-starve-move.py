"""Processes create names in their working directory, and call stat on each name after its creation.
Another mount moves an open subdirectory away. The creations must pause, so that this mount can follow the move.

With --control the processes do not call stat.
"""
# Properties: seconds=10 timeout=400
import concurrent.futures
import itertools
import multiprocessing
import os

from harness import IS_CONTROL, LocalCluster, require, require_within, run_test, write_file

CREATOR_COUNT, MOVE_TIMEOUT_SECONDS = 8, 60


def create_file(name):
    os.close(os.open(name, os.O_CREAT | os.O_WRONLY))


WORKLOADS = {"open": create_file, "link": lambda name: os.link("source", name)}


def run_creator(directory, workload, index, counts, stop_event):
    os.chdir(directory)
    for count in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        name = f"{index}-{count}"
        WORKLOADS[workload](name)
        if not IS_CONTROL:
            os.stat(name)
        counts[index] = count


def check_move(remote, local, workload):
    os.makedirs(f"{remote}/{workload}/job")
    write_file(f"{remote}/{workload}/source", b"")
    descriptor = os.open(f"{local}/{workload}/job", os.O_RDONLY)
    context = multiprocessing.get_context("fork")
    counts, stop_event = context.RawArray("q", CREATOR_COUNT), context.Event()
    creators = [
        context.Process(target=run_creator, args=(f"{local}/{workload}", workload, index, counts, stop_event))
        for index in range(CREATOR_COUNT)
    ]
    for creator in creators:
        creator.start()
    require_within(lambda: all(counts), 60, "each process has created a name")
    os.rename(f"{remote}/{workload}/job", f"{remote}/new/{workload}")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        lookup = executor.submit(os.stat, "..", dir_fd=descriptor)
        is_blocked = concurrent.futures.wait([lookup], MOVE_TIMEOUT_SECONDS).not_done
        stop_event.set()
    for creator in creators:
        creator.join()
        require(creator.exitcode == 0, f"a process of {workload=} exited with {creator.exitcode}")
    if is_blocked:
        return f"with {workload=}, the lookup of .. is still blocked after {MOVE_TIMEOUT_SECONDS} s"
    return lookup.result().st_ino != os.stat(remote + "/new").st_ino and f"with {workload=}, .. is not the new parent"


def list_violations():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.mount_volume("local")
    os.mkdir(remote + "/new")
    return [violation for workload in WORKLOADS if (violation := check_move(remote, local, workload))]


run_test(list_violations)
