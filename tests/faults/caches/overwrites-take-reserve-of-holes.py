"""On a full set, stores to a few holes must be saved while another mount overwrites mapped pages.

With --control there are no overwrites. With --failover, the leader is killed before the fourth store.
"""
# Properties: seconds=15 variant=failover
import mmap
import os
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, run_test
from harness.full_set import fill_set

PAGE_COUNT = 8
FAILOVER_PAGE_INDEX = 3
OVERWRITER = """
import mmap, os, sys, time
mapping, end_time = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0), time.monotonic() + 60
while time.monotonic() < end_time:
    for offset in range(0, len(mapping), 16384):
        mapping[offset] = 7
    mapping.flush()
"""


def check_stores():
    cluster = LocalCluster(3, capacity="512MiB")
    mounts, client = [cluster.mount_volume() for _ in range(2)], cluster.connect_client()
    require(client.publish_file("/dense", b"\1" * (48 * MIB)) == 0, "the publish failed")
    descriptor = os.open(mounts[0] + "/sparse", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, PAGE_COUNT * mmap.PAGESIZE)
    mapping = mmap.mmap(descriptor, 0)
    fill_set(client)
    if not IS_CONTROL:
        subprocess.Popen([sys.executable, "-c", OVERWRITER, mounts[1] + "/dense"])
    for page_index in range(PAGE_COUNT):
        time.sleep(1.3)
        if page_index == FAILOVER_PAGE_INDEX and "--failover" in sys.argv:
            os.kill(cluster.get_pid(cluster.get_leader()), signal.SIGKILL)
        mapping[page_index * mmap.PAGESIZE] = 2
        if (result := get_call_result(mapping.flush)) != "success":
            return f"the store to {page_index=} was not saved: msync={result}"


run_test(check_stores)
