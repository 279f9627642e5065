"""`shoal find --older-than 30d --delete` spares the new files of two sets, although a third set's clocks are ahead.

Trigger: the clocks of two members of the set that holds PATH jump ahead by 40 days. The files on the other sets were
written seconds ago, and have the right times.

With --outage, those sets are down when the command starts. With --control, only one clock jumps.
"""
# Properties: seconds=25 variant=outage
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, require, run_shoal, run_test, write_file
from harness.clocks import make_node_clock_prefix, set_clock_offset


def purge_across_outage(cluster, available_set_id, criteria):
    names = [name for set_id in {1, 2, 3} - {available_set_id} for name in cluster.list_members(set_id)]
    cluster.stop_nodes(*names)
    arguments = "find", "--config", cluster.client_config, "shoal:/", *criteria, "--delete"
    purge = ThreadPoolExecutor(1).submit(run_shoal, *arguments, check=False)
    time.sleep(4)
    for name in names:
        cluster[name].start()
    return purge.result().returncode


def check_promise():
    cluster = Cluster()
    cluster.create_volume(9, get_prefix=make_node_clock_prefix)
    mount_point = cluster.mount_volume()
    paths = [f"/scratch/job{index}/output" for index in range(30)]
    for path in paths:
        write_file(mount_point + path, b"result")
    wrong_set_id = cluster.locate_path("/")["inode"]["set_id"]
    paths = [path for path in paths if cluster.locate_path(path)["inode"]["set_id"] != wrong_set_id]
    require(paths, "all files are on one set")
    for name in cluster.list_members(wrong_set_id)[:1 if IS_CONTROL else 2]:
        set_clock_offset(40 * 86400, name)
    time.sleep(5)
    criteria = "--older-than", "30d", "--not-accessed-for", "30d"
    if "--outage" in sys.argv:
        exit_code = purge_across_outage(cluster, wrong_set_id, criteria)
    else:
        exit_code = run_shoal("find", mount_point + "/scratch", *criteria, "--delete", check=False).returncode
    if removed_count := sum(not os.path.exists(mount_point + path) for path in paths):
        return f"the purge removed {removed_count} of {len(paths)} new files on sets with right clocks; {exit_code=}"


run_test(check_promise)
