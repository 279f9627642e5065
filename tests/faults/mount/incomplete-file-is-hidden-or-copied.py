"""An incomplete file is listed and explained, no copy of it looks complete, and only its owner can accept it.

A mount is killed within a burst. A snapshot from before that, while the writer was alive, reads as a prefix.
"""
# Properties: seconds=60
import concurrent.futures
import errno
import json
import os
import threading
import time

from harness import (SHOAL, Cluster, become_user, get_call_result, log, read_file, require_timing, run_command,
                     run_test, write_file)
from harness.backup import get_latest_generation, run_backup
from harness.buffering import find_readable_size, open_tail
from harness.processes import USER_ID

ATTRIBUTE_NAME = "system.shoal.incomplete"


def accept_as_user(path):
    with concurrent.futures.ProcessPoolExecutor(1, initializer=become_user) as pool:
        return pool.submit(get_call_result, os.removexattr, path, ATTRIBUTE_NAME).result()


def list_incomplete_files(root):
    return run_command(SHOAL, "find", root, "--incomplete").stdout.split()


def write_lines(descriptor):
    while get_call_result(os.write, descriptor, b"line\n") == "success":
        time.sleep(0.01)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project")
    writer, reader = cluster.add_mount(options="write_behind"), cluster.add_mount(options="allow_other")
    path = reader.path + "/project/output"
    write_file(reader.path + "/project/other", b"complete")
    descriptor = os.open(writer.path + "/project/output", os.O_WRONLY | os.O_CREAT, 0o444)
    open_tail(descriptor)
    threading.Thread(target=write_lines, args=[descriptor]).start()
    cluster.run_checked("snapshot", "create", "/project", "alive")
    time.sleep(0.5)  # The writer commits again.
    writer.process.kill()
    require_timing(find_readable_size(path) is None, "the file had no tail")
    cluster.run_checked("snapshot", "create", "/project", "dead")
    alive_root, dead_root = (cluster.mount_volume(options=f"project=/project,snapshot={name}")
                             for name in ("alive", "dead"))
    size, copy_path = os.stat(path).st_size, reader.path + "/copy"
    fsck_report = json.loads(cluster.run_admin("fsck", "--json").stdout)
    results = {
        "log": f"setfattr -x {ATTRIBUTE_NAME}" in reader.read_log(),
        "attribute": os.getxattr(path, ATTRIBUTE_NAME) == b"saved_bytes=%d" % size and not os.listxattr(path),
        "find": list_incomplete_files(reader.path) == [path],
        "fsck": [fault["kind"] for fault in fsck_report["faults"]] == ["incomplete_file"],
        "library": cluster.connect_client().read_file("/project/output") == -errno.EIO,
        "cp": run_command(SHOAL, "cp", path, copy_path, check=False).returncode and not os.path.exists(copy_path),
        "snapshot of a live writer": read_file(alive_root + "/output").startswith(b"first\n"),
        "snapshot of a dead writer": find_readable_size(dead_root + "/output") is None,
        "backup": run_backup(cluster, "/project") == 1 and os.listdir(get_latest_generation()) == ["other"],
        "another user": accept_as_user(path) == "EPERM" and find_readable_size(path) is None,
        "owner": not os.chown(path, USER_ID, -1) and accept_as_user(path) == "success" and len(read_file(path)) == size,
        "second acceptance": accept_as_user(path) == "ENODATA",
        "backup afterwards": run_backup(cluster, "/project") == 0 and len(os.listdir(get_latest_generation())) == 2,
        "find afterwards": not list_incomplete_files(reader.path),
    }
    log(results)
    return [name for name, is_right in results.items() if not is_right]


run_test(check_promise)
