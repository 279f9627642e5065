"""The mount of a snapshot exits on SIGTERM and SIGKILL, and releases its callers, while it checks a squashed root.

For `access` of a private directory, the mount's own threads resolve the caller's path, and so wait for the mount.
"""
# Properties: seconds=30
import os
import signal
import subprocess
import sys
import time

from harness import TEST_DIRECTORY, Cluster, run_test, wait_until

ROUND_COUNT = 10
CALLER_COUNT = 4
CALLER = """
import os, sys
os.chdir(sys.argv[1])
print(flush=True)
while os.path.exists("parent"):
    os.access("parent/private", os.R_OK)
"""


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    cluster.issue_credential("squashed", "root-squash-client")
    os.chmod(TEST_DIRECTORY, 0o755)
    os.makedirs(cluster.mount_volume() + "/parent/private", 0o700)
    cluster.run_checked("snapshot", "create", "/", "first")
    config_path = cluster.write_credential_config("squashed")
    for signal_number in [signal.SIGTERM, signal.SIGKILL] * (ROUND_COUNT // 2):
        mount = cluster.add_mount(options="allow_other,snapshot=first", config=config_path)
        command = [sys.executable, "-c", CALLER, mount.path]
        callers = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(CALLER_COUNT)]
        for caller in callers:
            caller.stdout.readline()
        time.sleep(0.3)
        mount.process.send_signal(signal_number)
        if not wait_until(lambda: all(process.poll() is not None for process in [mount.process, *callers]), 30):
            return f"the mount or a caller still runs 30 s after {signal_number.name}"


run_test(check_promise)
