"""shoal_publish with SHOAL_NOREPLACE of an existing name on a healthy, full set must give EEXIST while another is down.

Promise: L3. N6: calls that need none of the failed set's records continue.
Trigger: the directory's set is full, and the only other set is down. With --control, it is up.
"""
# Properties: seconds=30
import time

from harness import IS_CONTROL, Cluster, get_call_result, log, make_directory_on_set, require, run_test
from harness.full_set import fill_directory_set

SHOAL_NOREPLACE, CONTENT = 1, bytes(65536)


def check_promise():
    cluster = Cluster("10s", capacity="32MiB")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    full_set_id = cluster.locate_path("/")["inode"]["set_id"]
    client = cluster.connect_client(raises_errors=True)
    directory = make_directory_on_set(cluster, client, "directory", full_set_id)
    client.publish_file(path := directory + "/file", b"content")
    require(cluster.locate_path(path)["inode"]["set_id"] == full_set_id, "the file is on the other set")
    fill_directory_set(cluster.connect_client(), directory)
    client.publish_file(directory + "/probe", bytes(4096))
    require(cluster.locate_path(directory + "/probe")["inode"]["set_id"] != full_set_id, "the set is not full")
    if not IS_CONTROL:
        cluster.stop_nodes(*cluster.list_members(3 - full_set_id))
    time.sleep(6)
    start_time = time.monotonic()
    result = get_call_result(client.publish, path, CONTENT, len(CONTENT), 0o644, SHOAL_NOREPLACE)
    log(outcome := f"shoal_publish of an existing name gave {result} after {time.monotonic() - start_time:.1f} s")
    return result != "EEXIST" and outcome


run_test(check_promise)
