"""An old file on set 1 is renamed into a directory on set 2, and set 2 is revived from a member that missed the
rename. With --control, that member stops after the rename.
"""
# Properties: seconds=20
import signal
import time

from harness import IS_CONTROL, Cluster, require, require_within, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()

    def find_path(paths, set_id):
        return next(path for path in paths if cluster.locate_path(path)["inode"]["set_id"] == set_id)

    directories = [f"/directory-{index}" for index in range(40)]
    require(all(client.mkdir(path, 0o755) == 0 for path in directories), "mkdir failed")
    old_path, new_path = (find_path(directories, set_id) + "/file" for set_id in (1, 2))
    require(client.publish_file(old_path, b"content") == 0, "publish failed")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    time.sleep(2)
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    require(client.rename(old_path, new_path, 0) == 0, "rename failed")
    time.sleep(3)
    survivor.stop(signal.SIGTERM)
    for node in lost_members:
        node.erase_disk()
    for node in (survivor, *lost_members):
        node.start()
    arguments = ["revive-set", 2, "--accept-data-loss"]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    client = cluster.connect_client()
    results = [client.read_file(path) for path in (old_path, new_path)]
    if results.count(b"content") != 1:
        return f"the file does not have exactly one of its names: {results=}"


run_test(check_promise)
