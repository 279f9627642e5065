"""fchown(-1, -1) beside another mount's append leaves the kernel with the old size."""
# Properties: seconds=20 timeout=170
import multiprocessing
import os
import time

from harness import IS_CONTROL, LocalCluster, log, run_test

OWNER_ID = 0 if IS_CONTROL else -1
RECORD = b"record...\n"
DURATION_SECONDS = 15


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("reader")
    cluster.add_mount("writer")
    return cluster


def change_owner(descriptor, deadline):
    while time.monotonic() < deadline:
        os.fchown(descriptor, OWNER_ID, OWNER_ID)


def check_promise(cluster):
    reader_path, writer_path = (mount.path + "/log" for mount in cluster.mounts)
    writer = os.open(writer_path, os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
    reader = os.open(reader_path, os.O_RDONLY)
    copy = os.memfd_create("copy")
    deadline = time.monotonic() + DURATION_SECONDS
    multiprocessing.get_context("fork").Process(target=change_owner, args=(reader, deadline)).start()
    append_count = short_count = wrong_count = 0
    while time.monotonic() < deadline:
        assert os.write(writer, RECORD) == len(RECORD)
        os.lseek(copy, 0, os.SEEK_SET)
        if os.sendfile(copy, reader, append_count * len(RECORD), 100) != len(RECORD):
            short_count += 1
        elif os.pread(copy, len(RECORD), 0) != RECORD:
            wrong_count += 1
        append_count += 1
    log(
        f"after {append_count} appends, sendfile found the end of the file {short_count} times, "
        f"and wrong bytes {wrong_count} times"
    )
    return short_count + wrong_count != 0


run_test(check_promise, start_cluster())
