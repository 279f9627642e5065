"""One member of a new set fails during a growth, and there is no spare.

The files must stay readable, `rebalance wait` must name the cause, and the growth must finish after a restart.
"""
# Properties: seconds=35
from harness import Cluster, count_read_results, publish_files, require, require_within, run_test

PATHS = [f"/file{index}" for index in range(20)]
FILE_SIZE = 4096


def check_growth():
    cluster = Cluster()
    cluster.create_volume(3)
    publish_files(cluster.connect_client(), PATHS, FILE_SIZE)
    cluster.run_checked("rebalance", "pause")
    member = cluster[cluster.start_servers(3)[0]]
    cluster.run_checked("add-servers")
    require(cluster.get_leader(2), "set 2 has no leader")
    require_within(lambda: "raft: rejoined" in member.read_log(), 60, "the member has joined its set")
    member.stop()
    cluster.run_checked("rebalance", "resume")
    last_line = cluster.run_admin("rebalance", "wait", "--timeout", "20s").stdout.splitlines()[-1]
    if not last_line.startswith("Blocked") or "needs three working members" not in last_line:
        return f"rebalance wait does not name the cause: {last_line}"
    if (counts := count_read_results(cluster, PATHS, FILE_SIZE)) != {"intact": len(PATHS)}:
        return f"while the growth waits, the files are {counts}"
    member.start()
    return not cluster.wait_for_balance(20) and "the growth has not finished 20 s after the restart"


run_test(check_growth)
