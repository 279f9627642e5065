"""Revives a set, retires its survivor, writes files, and restores a backup from before the revival. The two
former members start before the set's present members. With --control, the former members stay off.
"""
import time

# Properties: seconds=90
from harness import IS_CONTROL, Cluster, count_read_results, publish_files, require, run_test, wait_until


def check_promise():
    cluster = Cluster()
    cluster.create_volume(9, 3)
    client = cluster.connect_client()
    directories = [f"/directory-{index}" for index in range(40)]
    for directory in directories:
        require(client.mkdir(directory, 0o755) == 0, "mkdir failed")
    cluster.run_checked("backup", "configuration.backup")
    time.sleep(3)
    *former_members, survivor = [cluster[name] for name in cluster.get_set(2)["servers"]]
    for node in former_members:
        node.stop()
    time.sleep(30)
    command = [
        "revive-set",
        2,
        "--lost",
        former_members[0].name,
        "--lost",
        former_members[1].name,
        "--accept-data-loss",
    ]
    require(wait_until(lambda: cluster.run_admin(*command, is_quiet=True).returncode == 0, 60, 1), "no revival")
    require(
        wait_until(lambda: cluster.run_admin("replace-server", survivor.name, is_quiet=True).returncode == 0, 60, 1),
        "no replacement",
    )
    time.sleep(3)
    require(wait_until(lambda: cluster.get_set(2)["health"] == "healthy", 30), "the revived set is not healthy")
    require(cluster.wait_until_healthy(), "the recovery did not end")
    paths = [directory + "/file" for directory in directories]
    publish_files(cluster.connect_client(), paths)
    members = [cluster[name] for name in cluster.get_set(2)["servers"]]

    for node in members:
        node.stop()
    cluster.restart_store_empty()
    cluster.run_checked("restore", "configuration.backup")
    if not IS_CONTROL:
        for node in former_members:
            node.start()
    time.sleep(12)
    for node in members:
        node.start()
    time.sleep(8)
    cluster.run_admin("status", "--check", "--servers")
    erased_names = [node.name for node in members if "erasing the data" in node.read_log()]
    counts = count_read_results(cluster, paths)
    if erased_names or set(counts) - {"intact", "ETIMEDOUT"}:
        return f"the files from after the revival are {counts}; present members that erased their data: {erased_names}"


run_test(check_promise)
