"""A directory's set is down, and that of its name runs. `stat` on a mount must fail after about one request_timeout.

With --control, the library makes the call.
"""
# Properties: seconds=25
import ctypes
import os
import time

from harness import IS_CONTROL, Cluster, get_call_result, make_directory_on_set, require, run_test

TIMEOUT_SECONDS = 5


def measure_call():
    cluster = Cluster(f"{TIMEOUT_SECONDS}s")
    cluster.create_volume(6)
    set_id = 3 - cluster.locate_path("/")["inode"]["set_id"]
    path = make_directory_on_set(cluster, cluster.connect_client("60s"), "directory", set_id)
    root, client = cluster.mount_volume(), cluster.connect_client(raises_errors=True)
    os.stat(root + path)
    cluster.stop_nodes(*cluster.list_members(set_id))
    time.sleep(6)  # The leases expire.
    start_time = time.monotonic()
    call = (client.stat, path, ctypes.create_string_buffer(256)) if IS_CONTROL else (os.stat, root + path)
    result = get_call_result(*call)
    duration = time.monotonic() - start_time
    require(result == "ETIMEDOUT", f"the call gave {result}")
    return duration > 1.5 * TIMEOUT_SECONDS and f"the call took {duration / TIMEOUT_SECONDS:.1f} times request_timeout"


run_test(measure_call)
