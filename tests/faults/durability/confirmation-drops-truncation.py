"""`confirm-disks --accept-data-loss` confirms a restored disk of set 2, which lacks the truncation of large files.

Each file has since been extended again, so it must read as zeros or give EIO. An unchanged file must stay readable.
With --control, no disk is restored.
"""
# Properties: seconds=25 needs=loop
import errno
import time

from harness import IS_CONTROL, MIB, Cluster, make_content, make_directory_on_set, require, require_timing, run_test
from harness.restored_disk import confirm_snapshot, take_snapshot

FILE_SIZE = 3 * MIB
# No client can see when the chunks have applied a truncation.
TRIM_DELAY_SECONDS = 5


def check_files():
    cluster = Cluster("60s", capacity="256MiB")
    cluster.create_disk("s4", 384)
    cluster.create_volume(3)
    names = cluster.start_servers(3)
    cluster.run_checked("add-servers", *names)
    cluster.run_checked("rebalance", "wait")
    restored, lagging, absent = (cluster[name] for name in names)
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", 1)
    unchanged_path, *truncated_paths = (f"{directory}/{index}" for index in range(13))
    content = make_content("old", FILE_SIZE)
    for path in (unchanged_path, *truncated_paths):
        require(client.publish_file(path, content) == 0, "shoal_publish failed")
    cluster.run_checked("fsck", "--require-all-replicas")
    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(lagging.name, restored.name, *(node.name for node in cluster.list_store_members()))
    take_snapshot(cluster.disks[restored.name])
    restored.start()
    for path in truncated_paths:
        require(client.truncate(path, 0) == 0 and client.truncate(path, FILE_SIZE) == 0, "shoal_truncate failed")
    time.sleep(TRIM_DELAY_SECONDS)
    confirm_snapshot(cluster, 2, restored, lagging, absent)
    client = cluster.connect_client()
    results = {path: result for path in truncated_paths if (result := client.read_file(path)) != bytes(FILE_SIZE)}
    wrong_paths = [path for path, result in results.items() if IS_CONTROL or result != -errno.EIO]
    if client.read_file(unchanged_path) != content:
        wrong_paths.append(unchanged_path)
    require_timing(IS_CONTROL or wrong_paths or results, "the chunks had not applied a truncation before the fault")
    return wrong_paths and f"{wrong_paths} have truncated content, or are intact and unreadable"


run_test(check_files)
