"""Two sets serve clients but cannot reach each other. A directory's rename between them returns, and its client
has meanwhile lost the source's set. stat of the old parent must see the rename, wait, or report st_nlink
as unknown (1).

With --control the sets reach each other.
"""
# Properties: seconds=25 timeout=120 needs=tun
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, BridgedCluster, log, make_directory_on_set, require_timing, run_test, wait_until


def check_promise():
    cluster = BridgedCluster(6, request_timeout="10s")
    observer = cluster.connect_client()
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source = make_directory_on_set(cluster, observer, "source", 3 - destination_id)
    child = make_directory_on_set(cluster, observer, "child", destination_id)
    source_names, destination_names = cluster.list_members(3 - destination_id), cluster.list_members(destination_id)
    cluster.get_command_prefix("l0")
    pool = ThreadPoolExecutor(1, initializer=cluster.namespaces["l0"].move_calling_thread)
    renamer = pool.submit(cluster.connect_client, "60s", True).result()
    renamer.rename(child, source + "/child", 0)
    cluster.add_delay("l0", 100)
    rename = pool.submit(renamer.rename, source + "/child", "/moved", 0)
    time.sleep(1.35)  # The source entry is prepared after about 5 round trips, and resolved after about 9.
    cluster.set_partition(source_names, ["l0"] + ([] if IS_CONTROL else destination_names))
    require_timing(wait_until(rename.done, 5), "the partition preceded the preparation of the source entry")
    rename.result()
    result, _, link_count, _ = observer.stat_path(source)
    log(f"after the rename of its only subdirectory has returned: result={result} st_nlink={link_count}")
    return result == 0 and link_count not in ((2,) if IS_CONTROL else (1, 2))


run_test(check_promise)
