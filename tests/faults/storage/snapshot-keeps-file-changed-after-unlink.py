"""A snapshot keeps a file's content when the file is later unlinked, and then changed through an open descriptor. A
snapshot from after the unlink adds no history.
"""
# Properties: seconds=20
import json
import os

from harness import MIB, LocalCluster, read_file, run_test, wait_until, write_file

FILE_SIZE = 8 * MIB


def check_promise():
    cluster = LocalCluster(6)
    cluster.run_checked("project", "create", "/project")
    path, content = cluster.mount_volume() + "/project/file", os.urandom(FILE_SIZE)

    def get_history_size():
        return json.loads(cluster.run_checked("snapshot", "list", "/project", "--json").stdout)["history_bytes"]

    write_file(path, content)
    descriptor = os.open(path, os.O_RDWR)
    cluster.run_checked("snapshot", "create", "/project", "named")
    os.unlink(path)
    for index in range(3):
        cluster.run_checked("snapshot", "create", "/project", f"unlinked{index}")
        os.ftruncate(descriptor, FILE_SIZE // (index + 1))
        os.pwrite(descriptor, os.urandom(FILE_SIZE), 0)
        os.fsync(descriptor)
    view = cluster.mount_volume(options="project=/project,snapshot=named")
    if read_file(view + "/file") != content:
        return "the snapshot from before the unlink has other content"
    if (result := cluster.run_admin("fsck")).returncode != 0:
        return f"fsck exits with {result.returncode}"
    if not wait_until(lambda: get_history_size() < FILE_SIZE + MIB, 20, 1):
        return f"the snapshots hold history_bytes={get_history_size()} of a file with {FILE_SIZE} bytes"


run_test(check_promise)
