"""A buffered write of `program > new && mv new file` is lost. The shell ignores close, so mv must fail
until an fsync has reported the loss.

With --control, the servers resume before request_timeout, and nothing is lost.
"""
import os
import signal
import subprocess
import time

# Properties: seconds=15 timeout=170
from harness import (
    IS_CONTROL,
    LocalCluster,
    get_call_result,
    read_file,
    require,
    run_test,
    signal_processes,
    wait_until,
)

# The last line is in a second batch, which is never sent if the first times out.
JOB = "{ echo opened >&2; read; echo first; read -t 0.2; echo last; } > new && read && mv new file"


def check_publication():
    cluster = LocalCluster(3, mount_options="write_behind")
    cluster.write_client_config("5s", cluster.client_config)
    root = cluster.mount_volume()
    process_ids = [cluster.get_pid(server["name"]) for server in cluster.get_status()["servers"]]
    job = subprocess.Popen(["bash", "-c", JOB], cwd=root, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    require(job.stderr.readline() == b"opened\n", "the job did not open its output")
    signal_processes(process_ids, signal.SIGSTOP)
    job.stdin.write(b"\n")
    if IS_CONTROL:
        time.sleep(1)
    else:
        wait_until(lambda: "were not saved" in cluster.get_mount(root).read_log(), 20)
    signal_processes(process_ids, signal.SIGCONT)
    require(cluster.wait_until_healthy(), "the cluster is not healthy after SIGCONT")
    job.communicate(b"\n")
    if job.returncode == 0:
        content = read_file(f"{root}/file")
        return content != b"first\nlast\n" and f"the job succeeded and published {content}"
    if IS_CONTROL:
        return f"the job exited with {job.returncode}"
    rename = os.rename, f"{root}/new", f"{root}/incomplete"
    link = os.link, f"{root}/new", f"{root}/link"
    sync = os.fsync, os.open(f"{root}/new", os.O_RDONLY)
    results = [get_call_result(*call) for call in (rename, link, sync, link, rename)]
    expected = ["EIO", "EIO", "ETIMEDOUT", "success", "success"]
    return results != expected and f"rename, link, fsync, link and rename gave {results}"


run_test(check_publication)
