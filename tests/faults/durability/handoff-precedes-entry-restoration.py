"""A directory of set 1 widens while the survivor of set 2 is stopped. After the revival, set 1 cannot connect to set 2.
Set 2 is then drained. With --control, the survivor stops later.
"""
# Properties: seconds=25
import itertools
import signal

from harness import (
    IS_CONTROL,
    Cluster,
    block_connections,
    count_read_results,
    make_directory_on_set,
    publish_files,
    require,
    require_within,
    run_test,
)


def check_promise():
    cluster = Cluster(request_timeout="60s")
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--widening-threshold", 42)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", 1)
    publish_files(client, paths := [f"{directory}/old{index}" for index in range(40)])
    home_members, revived_members = ([cluster[name] for name in cluster.list_members(set_id)] for set_id in (1, 2))
    survivor, *lost_members = revived_members
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    publish_files(client, [f"{directory}/new{index}" for index in range(4)])
    require_within(lambda: any(cluster.locate_path(path)["entry"]["set_id"] == 2 for path in paths), 60, "the widening")
    block_connections(itertools.product(home_members, revived_members))
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_checked("drain-set", 2)
    require(cluster.wait_for_balance(120), "the drain did not finish")
    if (counts := count_read_results(cluster, paths)) != {"intact": len(paths)}:
        return f"the old files are {counts}"


run_test(check_promise)
