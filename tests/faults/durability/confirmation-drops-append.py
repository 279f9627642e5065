"""`confirm-disks --accept-data-loss` confirms a restored disk of set 2, which lacks appends to existing chunks.

Those files must give EIO instead of zeros, and the others must stay readable. With --control, no disk is restored.
"""
# Properties: seconds=25 needs=loop
import errno

from harness import IS_CONTROL, MIB, Cluster, make_content, make_directory_on_set, require, run_test
from harness.restored_disk import confirm_snapshot, take_snapshot

OLD_SIZE, NEW_SIZE = MIB + 10_000, MIB + 50_000


def check_files():
    cluster = Cluster("60s", capacity="128MiB")
    cluster.create_disk("s4", 256)
    cluster.create_volume(3)
    names = cluster.start_servers(3)
    cluster.run_checked("add-servers", *names)
    cluster.run_checked("rebalance", "wait")
    restored, lagging, absent = (cluster[name] for name in names)
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", 1)
    contents = {f"{directory}/{index}": make_content(str(index), NEW_SIZE) for index in range(24)}
    for path, content in contents.items():
        require(client.publish_file(path, content[:OLD_SIZE]) == 0, "shoal_publish failed")
    cluster.run_checked("fsck", "--require-all-replicas")
    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(lagging.name, restored.name, *(node.name for node in cluster.list_store_members()))
    take_snapshot(cluster.disks[restored.name])
    restored.start()
    for path, content in contents.items():
        require(client.write_file(path, content[OLD_SIZE:], OLD_SIZE) == 0, "the append failed")
    confirm_snapshot(cluster, 2, restored, lagging, absent)
    client = cluster.connect_client()
    results = {path: result for path, content in contents.items() if (result := client.read_file(path)) != content}
    require(bool(results) != IS_CONTROL, f"{len(results)} files have lost their append")
    wrong_paths = [path for path, result in results.items() if result != -errno.EIO]
    return wrong_paths and f"{wrong_paths} have lost their append, but give no EIO"


run_test(check_files)
