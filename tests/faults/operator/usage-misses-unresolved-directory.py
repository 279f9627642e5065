"""The inode of a mkdir across sets is stored when its transaction is resolved, after the call has returned. The client
is stopped before it has sent that resolution, and `shoal project list` must still count the directory.
"""
# Properties: seconds=20
import json
import os
import signal

from harness import IS_CONTROL, LocalCluster, require, run_test

DIRECTORY_COUNT = 30


def check_promise():
    cluster = LocalCluster(9)
    cluster.run_checked("project", "create", "/project")
    for index in range(DIRECTORY_COUNT):
        if (child_pid := os.fork()) == 0:
            cluster.connect_client().mkdir(f"/project/{index}", 0o755)
            os.kill(os.getpid(), signal.SIGSTOP)
        require(os.WIFSTOPPED(os.waitpid(child_pid, os.WUNTRACED)[1]), "the client has failed")
        if IS_CONTROL:
            os.kill(child_pid, signal.SIGCONT)
        used_files = json.loads(cluster.run_checked("project", "list", "--json").stdout)["projects"][0]["used_files"]
        if used_files != index + 2:
            return f"{used_files=} after {index + 1} mkdir calls"


run_test(check_promise)
