"""Set 2 is revived from a member that missed some files and the snapshot that has them. That snapshot must give an
error, and not a shorter listing. An earlier snapshot and a later one must be exact.
"""
# Properties: seconds=60
import os
import signal

from harness import TEST_DIRECTORY, Cluster, make_directory_on_set, publish_files, require, run_shoal, run_test

FILE_COUNT = 20


def check_promise():
    cluster = Cluster()
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--spares", 0)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", 2)
    publish_files(client, [f"{directory}/early{index}" for index in range(FILE_COUNT)])
    cluster.run_checked("snapshot", "create", "/", "early")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    publish_files(client, [f"{directory}/lost{index}" for index in range(FILE_COUNT)])
    cluster.run_checked("snapshot", "create", "/", "incomplete")
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("fsck", "--accept", "/")
    publish_files(cluster.connect_client(), [directory + "/late"])
    cluster.run_checked("snapshot", "create", "/", "late")

    def restore_snapshot(name):
        copy, config = f"{TEST_DIRECTORY}/{name}", cluster.client_config
        result = run_shoal("cp", "--config", config, "--snapshot", name, "shoal:" + directory, copy, check=False)
        return len(os.listdir(copy)) if result.returncode == 0 else result.stderr

    early, incomplete, late = map(restore_snapshot, ("early", "incomplete", "late"))
    # The catalog is lost too if its home is set 2.
    is_refused = "lost in a revival" in str(incomplete) or "no snapshot" in str(incomplete)
    if (early, is_refused, late) != (FILE_COUNT, True, FILE_COUNT + 1):
        return f"the copies gave {early=} {incomplete=} {late=}"
    cluster.run_checked("fsck")


run_test(check_promise)
