"""A script that has closed its standard input and output runs `shoal mount`.

Promise: `shoal mount` returns when mounted (docs/mount.md), and exit code 1 reports a failure with its cause (O1).

Trigger: `shoal mount ... <&- >&-`. The command exits with 1 and "the background process ended during startup", but
the volume is mounted. With --control, both streams are /dev/null.
"""
# Properties: seconds=5
import os

from harness import IS_CONTROL, SHOAL, Cluster, get_call_result, run_command, run_test, write_file


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    observer = cluster.mount_volume()
    os.mkdir(path := cluster.directory + "/shoal")
    script = 'exec "$@" ' + ("</dev/null >/dev/null" if IS_CONTROL else "<&- >&-")
    result = run_command("sh", "-c", script, "sh", SHOAL, "mount", "--config", cluster.client_config, path, check=False)
    write_file(observer + "/marker", b"")
    outcome = get_call_result(os.stat, path + "/marker")
    if (result.returncode == 0) != (outcome == "success"):
        return f"shoal mount exited with {result.returncode} ({result.stderr.strip()}), and stat on it gives {outcome}"


run_test(check_promise)
