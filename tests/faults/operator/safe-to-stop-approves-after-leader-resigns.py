"""The file system of an idle set's leader is frozen, and `safe-to-stop --dry-run` is asked for a follower.
With --control, it is not frozen.
"""
# Properties: seconds=25 needs=loop
import subprocess
import time

from harness import IS_CONTROL, Cluster, require, run_test


def check_promise():
    cluster = Cluster(memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 128)
    cluster.create_volume(3)
    time.sleep(8)
    leader, follower, _ = cluster.list_members()
    if not IS_CONTROL:
        subprocess.run(["fsfreeze", "--freeze", cluster.disks[leader]], check=True)
    try:
        if cluster.run_admin("safe-to-stop", follower, "--dry-run").returncode != 0:
            require(not IS_CONTROL, "the stop was refused without a fault")
            return None
        cluster[follower].stop()
        result = cluster.connect_client().mkdir("/directory", 0o755)
    finally:
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--unfreeze", cluster.disks[leader]], check=True)
    if result != 0:
        return f"safe-to-stop approved {follower}, although {leader} cannot write its log: mkdir returned {result}"


run_test(check_promise)
