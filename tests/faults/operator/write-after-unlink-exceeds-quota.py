"""A project is full, and its file is unlinked. A client that has read the file is gone without a disconnect, so the
file is freed only after its grace period. The next write must wait for that, instead of failing with EDQUOT.
"""
# Properties: seconds=45
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, run_test, write_file

UNLINK_DELAY_SECONDS = 12  # Leaves over 20 s of the grace period.


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "4MiB")
    project = cluster.mount_volume() + "/project"
    write_file(project + "/old", bytes(4 * MIB))
    if not IS_CONTROL:
        if (child_pid := os.fork()) == 0:
            client = cluster.connect_client()
            os._exit(client.read_file("/project/old", 1) != b"\0")
        require(os.waitpid(child_pid, 0)[1] == 0, "the reader has failed")
    os.unlink(project + "/old")
    time.sleep(UNLINK_DELAY_SECONDS)
    if (result := get_call_result(write_file, project + "/new", bytes(4 * MIB))) != "success":
        return f"the write after the unlink gave {result}"


run_test(check_promise)
