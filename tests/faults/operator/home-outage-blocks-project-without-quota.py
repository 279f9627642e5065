"""A project without a quota can grow on a healthy set while its home is down.

Trigger: the home loses two members, and the other set then changes its leader. With --control, it keeps its leader.
"""
# Properties: seconds=40
import os
import time

from harness import IS_CONTROL, Cluster, make_directory_on_set, require, run_test


def check_promise():
    cluster = Cluster("10s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    cluster.run_checked("project", "create", "/project")
    home_set_id = cluster.locate_path("/project")["inode"]["set_id"]
    other_set_id = 3 - home_set_id
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "project/runs", other_set_id)
    file = client.open_file(directory + "/log", os.O_CREAT | os.O_WRONLY)
    require(client.library.write_range(file, bytes(4096), 0) == 4096, "the first write failed")

    cluster.stop_nodes(*cluster.list_members(home_set_id)[:2])
    if not IS_CONTROL:
        cluster.stop_nodes(leader := cluster.get_leader(other_set_id))
        cluster[leader].start()
    require(cluster.get_leader(other_set_id), f"set_id={other_set_id} has no leader")
    # A new leader admits growth until its report has been unanswered for 10 s.
    time.sleep(13)
    if (result := client.library.write_range(file, bytes(4096), 4096)) != 4096:
        return f"a write on a healthy set gave {result=} in a project without a quota"


run_test(check_promise)
