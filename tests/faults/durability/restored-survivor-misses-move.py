"""A set loses all three disks, and one is restored from a copy that precedes a finished move to the set. The moved
chunks are older than that copy. Each file must be intact or give EIO. With --control, the copy follows the move.
"""
# Properties: seconds=25
import signal

from harness import IS_CONTROL, MIB, Cluster, count_read_results, make_directory_on_set, publish_files, require
from harness import run_command, run_test

FILE_SIZE = 2 * MIB


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(9)
    client = cluster.connect_client(raises_errors=True)
    intact, revived = (make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2))
    publish_files(client, paths := [f"{intact}/file{index}" for index in range(40)], FILE_SIZE)
    client.publish_file(revived + "/last-command")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))

    def copy_disk():
        cluster.run_checked("fsck", "--require-all-replicas")
        survivor.stop(signal.SIGTERM)
        run_command("cp", "-a", survivor.data_directory, survivor.data_directory + ".copy")
        survivor.start()

    def drain_third_set():
        cluster.run_checked("drain-set", 3)
        require(cluster.wait_for_balance(120), "the drain did not finish")

    for step in (drain_third_set, copy_disk) if IS_CONTROL else (copy_disk, drain_third_set):
        step()
        require(cluster.wait_until_healthy(), "the cluster is not healthy")
    for node in survivor, *lost_members:
        node.erase_disk()
    run_command("mv", survivor.data_directory + ".copy", survivor.data_directory)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    counts = count_read_results(cluster, paths, FILE_SIZE)
    return not set(counts) <= {"intact", "intact" if IS_CONTROL else "EIO"} and f"the files are {counts}"


run_test(check_promise)
