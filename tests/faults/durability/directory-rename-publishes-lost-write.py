"""After a mount has lost a buffered write to a file, its rename of a directory above that file must fail.

`program > new/output && mv new published` ignores the result of close. Trigger: an outage outlasts request_timeout.
The rename succeeds once the file is removed, and that of another directory at once.
With --control, the outage lasts 1 s.
"""
# Properties: seconds=20
import os
import signal
import time

from harness import (IS_CONTROL, Cluster, get_call_result, require, require_timing, run_test, signal_processes,
                     wait_until)


def check_promise():
    cluster = Cluster("5s")
    cluster.create_volume(3)
    mount = cluster.add_mount(options="write_behind")
    process_ids = [node.process.pid for node in cluster.list_nodes("server")]
    for name in "new/results", "other/results":
        os.makedirs(f"{mount.path}/{name}")
    descriptor = os.open(path := mount.path + "/new/results/output", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first\n")  # This write may have to obtain the lease.
    signal_processes(process_ids, signal.SIGSTOP)
    require_timing(get_call_result(os.write, descriptor, b"last\n") == "success", "the write was not buffered")
    if IS_CONTROL:
        time.sleep(1)
    else:
        require_timing(wait_until(lambda: "were not saved" in mount.read_log(), 60), "no write was lost")
    signal_processes(process_ids, signal.SIGCONT)
    require(cluster.wait_until_healthy(), "the volume is not healthy after SIGCONT")
    close_result = get_call_result(os.close, descriptor)
    rename_directory = lambda name: get_call_result(os.rename, f"{mount.path}/{name}", f"{mount.path}/published-{name}")
    results = [rename_directory("other"), rename_directory("new")]
    if results[-1] == "EIO":
        os.unlink(path)
        results.append(rename_directory("new"))
    require_timing("ETIMEDOUT" not in results, "a rename timed out")
    if results != (["success", "success"] if close_result == "success" else ["success", "EIO", "success"]):
        return f"the renames gave {results} after close gave {close_result}"


run_test(check_promise)
