"""A member of a full set is rebuilt slowly, so its source frees no garbage. Mapped overwrites must still be saved.

With --control, no member is rebuilt.
"""
# Properties: seconds=50
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, require, require_timing, run_test, wait_until
from harness.full_set import fill_set

FILE_SIZE = 24 * MIB  # Exceeds the reserve.
PAUSE_COUNT = 40


def check_stores():
    cluster = Cluster("120s", capacity="320MiB")
    cluster.create_volume(3)
    root, client = cluster.mount_volume(), cluster.connect_client()
    require(client.publish_file("/file", os.urandom(FILE_SIZE)) == 0, "the publish failed")
    descriptor, content = os.open(root + "/file", os.O_RDWR), os.urandom(FILE_SIZE)
    mapping = mmap.mmap(descriptor, 0)
    fill_set(client)
    follower = cluster[cluster.list_members()[1]]
    if not IS_CONTROL:
        follower.erase_disk()
        follower.start()
        require(wait_until(lambda: "raft: rebuilding" in follower.read_log(), 60, 0.01), "no rebuild started")
        time.sleep(0.2)
        follower.process.send_signal(signal.SIGSTOP)
        require_timing("raft: rebuilt" not in follower.read_log(), "the rebuild ended before the pause")
    mapping[:] = content
    result = ThreadPoolExecutor().submit(get_call_result, os.fsync, descriptor)
    # The source would revoke a checkpoint that is not read at all.
    for _ in range(PAUSE_COUNT):
        time.sleep(0.5)
        follower.process.send_signal(signal.SIGCONT)
        time.sleep(0.01)
        follower.process.send_signal(signal.SIGSTOP)
    log(f"the pauses end: is_synced={result.done()}")
    follower.process.send_signal(signal.SIGCONT)
    if result.result() != "success" or client.read_file("/file", FILE_SIZE) != content:
        return f"the overwrites were not saved: fsync={result.result()}"
    return not cluster.wait_until_healthy() and "the rebuild has not ended"


run_test(check_stores)
