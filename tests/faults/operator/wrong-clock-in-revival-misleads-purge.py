"""After a revival, a purge by access times is refused for its duration, whatever the clocks showed meanwhile.

Trigger: the survivor has missed a read. The two replacement servers start with clocks that are 40 days behind. A purge
runs before and after their correction. With --ahead, they are 365 days ahead, and the refusal must not exceed 30 days.
With --alone, the volume has no other set. With --control, the clocks are right.
"""
# Properties: seconds=60 variant=ahead,alone
import os
import re
import signal
import sys
import time

from harness import (IS_CONTROL, Cluster, make_directory_on_set, read_file, require, require_within, run_shoal,
                     run_test, write_file)
from harness.clocks import make_clock_prefix, set_clock_offset

DAY = 86400
SET_ID = 1 if "--alone" in sys.argv else 2


def run_purge(cluster, path):
    arguments = "shoal:" + path, "--not-accessed-for", "30d", "--delete"
    return run_shoal("find", "--config", cluster.client_config, *arguments, check=False)


def check_purge():
    cluster = Cluster("60s")
    cluster.create_volume(3 * SET_ID)
    path = make_directory_on_set(cluster, cluster.connect_client(), "scratch", SET_ID) + "/input"
    write_file(mounted_path := cluster.mount_volume() + path, b"input")
    os.utime(mounted_path, (time.time() - 60 * DAY,) * 2)
    require(cluster.locate_path(path)["inode"]["set_id"] == SET_ID, f"{path} is not on set {SET_ID}")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(SET_ID))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    read_file(mounted_path := cluster.mount_volume() + path)
    require_within(lambda: os.stat(mounted_path).st_atime > time.time() - DAY, 30, "the new access time")

    set_clock_offset(0 if IS_CONTROL else (365 if "--ahead" in sys.argv else -40) * DAY)
    for node in lost_members:
        node.prefix = make_clock_prefix()
    cluster.revive_set(SET_ID, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    if (result := run_purge(cluster, path)).returncode != 1:
        return f"the purge before the correction exited with {result.returncode}, and removed {result.stdout.split()}"
    set_clock_offset(0)
    time.sleep(2)  # The servers cache the offset for 1 s.
    require_within(lambda: "Wrong clock" not in cluster.run_admin("status").stdout, 30, "the corrected clocks")

    result = run_purge(cluster, path)
    if result.stdout:
        return f"the purge exited with {result.returncode}, and removed {result.stdout.split()}, read a minute ago"
    require(match := re.search(r"for another (\d+)h", result.stderr), f"another failure: {result.stderr}")
    return int(match[1]) > 30 * 24 and f"a purge with a duration of 30 days is refused for {int(match[1]) // 24} days"


run_test(check_purge)
