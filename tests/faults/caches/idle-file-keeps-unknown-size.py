"""After a mount resumes, the locks and FIONREAD of a file on a healthy set must use that file's size.

Promise: F9: fcntl locks exclude across mounts. V2: content is coherent for open descriptors. N6: while a set is down,
calls that need none of its records continue.

Trigger: a mount is paused for about 5 s. Meanwhile another client writes 8 of its open files on set 2, which fails.
The unchanged files of set 1 must not keep the watchdog's size of 2 PiB while those wait.
With --many, no set fails and no file changes, but the mount has 6,000 open files. With --control, it is not paused.
With --append, 1,000 files of set 1 are open with O_RDWR, and 20 get a write with RWF_APPEND (F17).
"""
# Properties: seconds=30 variant=many,append
import collections
import concurrent.futures
import fcntl
import os
import resource
import signal
import struct
import sys
import termios
import time

from harness import IS_CONTROL, Cluster, get_call_result, log, make_directory_on_set, publish_files, run_test

HAS_MANY_FILES, IS_APPENDING = "--many" in sys.argv, "--append" in sys.argv
FILE_COUNT, SAMPLE_COUNT, FILE_SIZE = 6000 if HAS_MANY_FILES else 1000 if IS_APPENDING else 20, 20, 10000
RECOVERY_SECONDS = 5 if HAS_MANY_FILES else 15


def lock_last_bytes(descriptor, lock_type):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", lock_type, os.SEEK_END, -100, 100, 0))


def get_readable_size(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def check_promise():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster("5m")
    cluster.create_volume(6)
    client, mount, other_root = cluster.connect_client(), cluster.add_mount(), cluster.mount_volume()
    directories = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2)]
    paths = [f"{directories[0]}/{index}" for index in range(FILE_COUNT)]
    changed_paths = [] if HAS_MANY_FILES else [f"{directories[1]}/{index}" for index in range(8)]
    executor = concurrent.futures.ThreadPoolExecutor(32)
    list(executor.map(lambda path: publish_files(client, [path], FILE_SIZE), paths + changed_paths))
    failing_members, sample = cluster.list_members(2), paths[:: FILE_COUNT // SAMPLE_COUNT]
    descriptors = {path: os.open(mount.path + path, os.O_RDWR if IS_APPENDING else os.O_RDONLY) for path in paths}
    for path in changed_paths:
        os.open(mount.path + path, os.O_RDONLY)
    time.sleep(3)

    if not IS_CONTROL:
        os.kill(mount.process_id, signal.SIGSTOP)
    list(executor.map(lambda path: client.write_file(path, b"new"), changed_paths))
    time.sleep(5 if HAS_MANY_FILES else 2)
    if not HAS_MANY_FILES:
        cluster.stop_nodes(*failing_members)
    os.kill(mount.process_id, signal.SIGCONT)
    time.sleep(RECOVERY_SECONDS)

    if IS_APPENDING:
        results = [get_call_result(os.pwritev, descriptors[path], [b"x"], -1, os.RWF_APPEND) for path in sample]
        log(outcome := f"{RECOVERY_SECONDS} s after the pause, the appends gave {dict(collections.Counter(results))}")
        return set(results) != {"success"} and outcome
    wrong_size_count = sum(get_readable_size(descriptors[path]) != FILE_SIZE for path in sample)
    conflict_count = 0
    for path in sample:
        lock_last_bytes(descriptors[path], fcntl.F_RDLCK)
        other_descriptor = os.open(other_root + path, os.O_WRONLY)
        conflict_count += get_call_result(lock_last_bytes, other_descriptor, fcntl.F_WRLCK) == "success"
    outcome = (
        f"{RECOVERY_SECONDS} s after the pause, {conflict_count} of {len(sample)} unchanged files have a read lock and "
        f"a write lock on their last 100 bytes, and {wrong_size_count} give a wrong FIONREAD"
    )
    log(outcome)
    return (conflict_count or wrong_size_count) and outcome


run_test(check_promise)
