"""A restored disk has forgotten several terms, and is confirmed. The absent member then returns from the last of them.

It must not replace the confirmed log, and must save the dropped file. With --control, no term is forgotten.
"""
# Properties: seconds=25 timeout=400 needs=loop
import glob
import time

from harness import (
    IS_CONTROL,
    Cluster,
    count_read_results,
    make_directory_on_set,
    publish_files,
    remove_host_marks,
    require_within,
    run_command,
    run_shoal,
    run_test,
    wait_until,
)
from harness.restored_disk import wait_for_loss_check

ELECTION_COUNT = 5


def check_files():
    cluster = Cluster("30s", capacity=None)
    cluster.create_disk("s1", 256)
    cluster.create_volume(3)
    restored, lagging, absent = cluster.list_nodes("server")
    # The second set is the witness that lets the first serve without the store and a member.
    cluster.run_checked("add-servers", *cluster.start_servers(3, capacity="256MiB"))
    cluster.run_checked("rebalance", "wait")
    client, disk = cluster.connect_client(), cluster.disks["s1"]
    directory = make_directory_on_set(cluster, client, "directory", 1)

    def run_elections():
        for index in range(ELECTION_COUNT):
            cluster.stop_nodes(restored.name, absent.name)
            restored.start()
            absent.start()
            publish_files(client, [f"{directory}/election-{index}"])

    publish_files(client, [directory + "/before-snapshot"])
    # A running configuration store would record the member's progress, and so detect the rollback.
    cluster.stop_nodes(lagging.name, *(node.name for node in cluster.list_store_members()))
    if IS_CONTROL:
        run_elections()
    run_command("fsfreeze", "--freeze", disk)
    run_command("cp", disk + ".img", disk + ".snapshot")
    run_command("fsfreeze", "--unfreeze", disk)
    if not IS_CONTROL:
        run_elections()
    publish_files(client, [directory + "/after-snapshot"])
    cluster.stop_nodes(*cluster.nodes)
    remove_host_marks(restored.data_directory)
    run_command("mount", "-o", "loop", disk + ".snapshot", disk)
    for node in cluster.nodes.values():
        if node is not absent:
            node.start()

    def confirm_disks():
        cluster.run_admin("confirm-disks", "--accept-data-loss", is_quiet=True)
        return (cluster.get_set(1) or {}).get("leader") in (restored.name, lagging.name)

    require_within(confirm_disks, 120, "the confirmed members have elected a leader")
    wait_for_loss_check(cluster)
    publish_files(cluster.connect_client(), [directory + "/after-confirmation"])
    leader = cluster[cluster.get_leader()]
    leader.stop()  # The member with the most recent log then wins the next election.
    absent.start()
    time.sleep(3)
    leader.start()
    paths = wait_until(lambda: glob.glob(absent.data_directory + "/dropped-entries/*"), 30)
    counts = count_read_results(cluster, [directory + "/before-snapshot", directory + "/after-confirmation"])
    if counts != {"intact": 2}:
        cluster.run_admin("status")
        return f"the files of the confirmed log are {counts}"
    if not paths or "after-snapshot" not in run_shoal("dump-log", paths[0]).stdout:
        return "the absent member does not save the dropped file"


run_test(check_files)
