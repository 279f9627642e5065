"""A mount's clocks run at a tenth of the servers' rate, and it is cut off while another mount changes a directory.
Its stat must then wait, or give the new mode. With --control, the clocks have the same rate.
"""
# Properties: seconds=15
import concurrent.futures
import os
import time

from harness import IS_CONTROL, Cluster, run_test
from harness.processes import make_faketime_prefix


def check_mode():
    cluster = Cluster("120s")
    cluster.create_volume(3)
    prefix = make_faketime_prefix("FAKETIME_DONT_FAKE_MONOTONIC=0", "FAKETIME=+0" if IS_CONTROL else "FAKETIME=+0 x0.1")
    remote, local = cluster.add_mount(), cluster.add_mount(options="allow_other", prefix=prefix)
    os.mkdir(remote.path + "/directory", 0o755)
    for _ in range(300):  # A directory is leased only after repeated use, and not just after a change.
        os.stat(local.path + "/directory")
        time.sleep(0.02)
    local.start_partition()
    os.chmod(remote.path + "/directory", 0o700)
    call = concurrent.futures.ThreadPoolExecutor().submit(os.stat, local.path + "/directory")
    concurrent.futures.wait([call], 3)
    if call.done() and not call.exception() and call.result().st_mode & 0o777 != 0o700:
        return "stat gave the old mode after chmod had returned"


run_test(check_mode)
