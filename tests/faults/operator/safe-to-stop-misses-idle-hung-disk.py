"""The file system of one follower of an idle set is frozen. With --control, it is not."""
# Properties: seconds=30 needs=loop
import subprocess
import time

from harness import IS_CONTROL, Cluster, require, run_test


def check_promise():
    cluster = Cluster(memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 128)
    cluster.create_volume(3)
    time.sleep(8)
    _, hung_follower, other_follower = cluster.list_members()
    if not IS_CONTROL:
        subprocess.run(["fsfreeze", "--freeze", cluster.disks[hung_follower]], check=True)
    is_approved = cluster.run_admin("safe-to-stop", other_follower).returncode == 0
    if IS_CONTROL:
        return require(is_approved, "the stop was refused without a fault")
    subprocess.run(["fsfreeze", "--unfreeze", cluster.disks[hung_follower]], check=True)
    if is_approved:
        return f"safe-to-stop approved {other_follower}, although {hung_follower} cannot write its log"


run_test(check_promise)
