"""A member of set 1 is down while half of its slots move to set 2. Set 1 then loses its other two disks, and the
store is restored from a current backup. Set 1 is revived while the restore waits for set 2, which is stopped.
With --control, the store is not restored.
"""
# Properties: seconds=30
import signal
import time

from harness import IS_CONTROL, Cluster, log, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(20)]
    for path in paths:
        require(client.mkdir(path[:-5], 0o755) == 0 and client.publish_file(path, b"version 1") == 0, "publish failed")
    time.sleep(3)
    survivor, *lost_members = cluster.list_nodes("server")
    survivor.stop(signal.SIGTERM)
    new_names = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    require(wait_until(lambda: cluster.get_set(2)["slot_count"] == 32768, 60, 1), "the growth did not finish")
    path = next(path for path in paths if cluster.locate_path(path)["inode"]["set_id"] == 2)
    require(client.write_file(path, b"version 2") == 0, "the overwrite failed")
    time.sleep(3)
    cluster.run_checked("backup", "configuration.backup")

    cluster.stop_nodes(*new_names)
    for node in lost_members:
        node.erase_disk()
    if not IS_CONTROL:
        cluster.restart_store_empty()
        cluster.run_admin("restore", "configuration.backup")
    for node in (*lost_members, survivor):
        node.start()
    arguments = ["revive-set", 1, "--accept-data-loss"]
    require(wait_until(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 40, 1), "no revival")
    require(cluster.get_leader(1), "the revived set has no leader")
    time.sleep(8)
    client = cluster.connect_client("3s")
    read_result = client.read_file(path)
    write_result = client.write_file(path, b"version 3")

    for name in new_names:
        cluster[name].start()
    require(cluster.wait_until_healthy(), "the cluster is not healthy")
    time.sleep(3)
    final_content = cluster.connect_client().read_file(path)
    log(f"{path} is on set 2: {read_result=} {write_result=} {final_content=}")
    log("fsck:", *cluster.run_admin("fsck", is_quiet=True).stdout.splitlines()[-1:])
    if read_result == b"version 1" or (write_result == 0 and final_content != b"version 3"):
        return f"the revived set 1 served a file of set 2: {read_result=} {write_result=} {final_content=}"


run_test(check_promise)
