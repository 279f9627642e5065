"""Files that a revival leaves with two names and one link."""
import signal
import time

from . import make_directory_on_set, require

CONTENT = b"content"


def split_renames(cluster, file_count):
    """Renames files from set 2 to set 1 while one member of set 2 is stopped.

    Returns that member, the other two, and pairs (name on set 2, name on set 1). Even pairs have their inode on set 1.
    """
    client = cluster.connect_client()
    intact, revived = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    pairs = [(f"{revived}/f{index}", f"{intact}/f{index}") for index in range(file_count)]
    for index, (old, new) in enumerate(pairs):
        require(client.publish_file(old if index % 2 else new, CONTENT) == 0, "publish failed")
        require(index % 2 or client.rename(new, old, 0) == 0, "rename failed")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    require(all(client.rename(*pair, 0) == 0 for pair in pairs), "rename failed")
    time.sleep(3)
    return survivor, lost_members, pairs
