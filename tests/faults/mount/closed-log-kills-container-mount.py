"""The reader of the log of a mount that is process 1 exits. The mount must survive its next message.

The message is the warning about a replaced watchdog. With --host, the mount is not process 1.
With --control, the reader stays.
"""
# Properties: seconds=10 variant=host
import os
import signal
import subprocess
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, get_call_result, require_within, run_test
from harness.mount import list_watchdogs


def check_promise():
    cluster = LocalCluster(3)
    os.mkdir(path := TEST_DIRECTORY + "/container")
    prefix = [] if "--host" in sys.argv else ["unshare", "-p", "-f"]
    command = [*prefix, SHOAL, "mount", "-f", "--config", cluster.client_config, path]
    container = subprocess.Popen(command, stderr=subprocess.PIPE)
    next(line for line in container.stderr if b"write-behind is" in line)
    if not IS_CONTROL:
        container.stderr.close()
    require_within(lambda: list_watchdogs(container.pid), 30, "the watchdog has started")
    (watchdog_id,) = list_watchdogs(container.pid)
    os.kill(watchdog_id, signal.SIGKILL)
    require_within(lambda: container.poll() is not None or set(list_watchdogs(container.pid)) - {watchdog_id}, 30,
                   "the mount has replaced its watchdog or exited")
    result = get_call_result(os.mkdir, path + "/new")
    return result != "success" and f"mkdir gave {result}, and the container has exit_code={container.poll()}"


run_test(check_promise)
