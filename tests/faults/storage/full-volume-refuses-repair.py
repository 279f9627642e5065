"""A volume is full when set 2 is revived from a member that missed renames, so that files have two names or none.
The recovery must repair them. With --control, the volume is not full.
"""
# Properties: seconds=30
import errno
import os
import signal
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test


def check_promise():
    cluster = Cluster("60s", capacity="64MiB")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    intact, revived = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    renames = {f"{intact}/received": f"{revived}/received", f"{revived}/sent": f"{intact}/sent"}
    require(all(client.publish_file(path, b"content") == 0 for path in renames), "publish failed")
    inode_number = client.get_inode_number(f"{intact}/received")
    paths = []
    for directory in () if IS_CONTROL else (intact, revived):
        while (result := client.publish_file(path := f"{directory}/f{len(paths)}", os.urandom(MIB))) == 0:
            paths.append(path)
        require(result == -errno.ENOSPC, f"shoal_publish returned {result}")
    log(len(paths), "files")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    require(all(client.rename(*pair, 0) == 0 for pair in renames.items()), "rename failed")
    time.sleep(3)
    if not IS_CONTROL:
        # Leaves no usable byte, as another program's files would.
        for node in [survivor, *(cluster[name] for name in cluster.list_members(1))]:
            node.stop(signal.SIGTERM)
            node.settings["capacity"] = "62MiB"
            if node is not survivor:
                node.start()
        time.sleep(5)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    client = cluster.connect_client()
    require(IS_CONTROL or client.mkdir("/directory", 0o755) == -errno.ENOSPC, "the volume is not full")
    cluster.run_checked("fsck", "--accept", f"{intact}/sent")
    if cluster.run_admin("fsck").returncode != 0 or client.read_file(f"/lost+found/{inode_number}") != b"content":
        return "the repair failed on the full volume"


run_test(check_promise)
