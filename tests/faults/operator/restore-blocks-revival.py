"""Two hosts are lost. Each ran one configuration server and one member of set 1."""
# Properties: seconds=80
import time

from harness import IS_CONTROL, Cluster, log, make_content, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(9, 3)
    client = cluster.connect_client()
    paths = [f"/d{index}/file" for index in range(20)]
    for path in paths:
        require(
            client.mkdir(path[:-5], 0o755) == 0 and client.publish_file(path, make_content(path, 4096)) == 0,
            "publish failed",
        )
    cluster.run_checked("backup", "configuration.backup")
    time.sleep(1)
    replica_set = cluster.get_set(1)
    lost_names = [name for name in replica_set["servers"] if name != replica_set["leader"]]
    for name in lost_names:
        cluster[name].erase_disk()
    if not IS_CONTROL:
        cluster.restart_store_empty()
        cluster.run_admin("restore", "configuration.backup")
    arguments = ["revive-set", 1, "--lost", lost_names[0], "--lost", lost_names[1], "--accept-data-loss"]
    if not wait_until(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, 2):
        cluster.run_admin(*arguments)
        log("starting the lost servers with empty data directories")
        for name in lost_names:
            cluster[name].start()
        time.sleep(10)
        if cluster.run_admin("revive-set", 1, "--accept-data-loss").returncode != 0:
            cluster.run_admin("confirm-disks", "--accept-data-loss")
            cluster.run_admin("replace-server", cluster.get_set(2)["servers"][0])
            cluster.run_admin("status")
            return "the restore waits for a leader of set 1, and revive-set waits for the restore"
    if not cluster.wait_until_healthy():
        return "the cluster is not healthy after the revival"
    client = cluster.connect_client()
    if any(client.read_file(path) != make_content(path, 4096) for path in paths):
        return "a file is unreadable after the revival"


run_test(check_promise)
