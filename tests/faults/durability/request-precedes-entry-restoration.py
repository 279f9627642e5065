"""Directories of set 1 widen while the survivor of set 2 is stopped. After the revival, set 1 cannot connect to set 2.
Each directory then gets another kind of request first.
With --control, the survivor stops after the widening.
"""
# Properties: seconds=25
import errno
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

OLD_FILE_COUNT = 40


def check_promise():
    cluster = Cluster(request_timeout="60s")
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--widening-threshold", OLD_FILE_COUNT + 2)
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    client = cluster.connect_client()
    kinds = ("lookup", "listing", "rmdir", "unlink", "repair")
    directories = {kind: make_directory_on_set(cluster, client, kind, 1) for kind in kinds}
    old_paths = {kind: [f"{directories[kind]}/old{index}" for index in range(OLD_FILE_COUNT)] for kind in kinds}
    new_paths = {kind: [f"{directories[kind]}/new{index}" for index in range(4)] for kind in kinds}

    def get_entry_set_id(path):
        return cluster.locate_path(path)["entry"]["set_id"]

    def remove_files(paths):
        require(all(client.unlink(path) in (0, -errno.ENOENT) for path in paths), "unlink failed")

    publish_files(client, itertools.chain(*old_paths.values()))
    home_members, revived_members = ([cluster[name] for name in cluster.list_members(set_id)] for set_id in (1, 2))
    survivor, *lost_members = revived_members
    cluster.run_checked("fsck", "--require-all-replicas")
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    for kind in kinds:
        publish_files(client, new_paths[kind])
        require_within(lambda: 2 in map(get_entry_set_id, old_paths[kind]), 60, "the widening")
    home_paths = {
        kind: {path for path in old_paths[kind] + new_paths[kind] if get_entry_set_id(path) == 1}
        for kind in ("rmdir", "unlink")
    }
    remove_files(home_paths["rmdir"])
    block_connections(itertools.product(home_members, revived_members))
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")

    client, failures = cluster.connect_client(), []

    def check_old_files(kind):
        if (counts := count_read_results(cluster, old_paths[kind])) != {"intact": OLD_FILE_COUNT}:
            failures.append(f"{kind}: the old files are {counts}")

    check_old_files("lookup")
    result, names = client.list_directory(directories["listing"])
    if (old_name_count := sum(name.startswith("old") for name in names)) != OLD_FILE_COUNT:
        failures.append(f"listing: {result=} {old_name_count=}")
    if (result := client.rmdir(directories["rmdir"])) != -errno.ENOTEMPTY:
        failures.append(f"rmdir of a directory with entries on set 2: {result=}")
    # The failed rmdir detaches set 2, which then has to query the home during the next one.
    remove_files(set(old_paths["unlink"] + new_paths["unlink"]) - home_paths["unlink"])
    require(client.rmdir(directories["unlink"]) == -errno.ENOTEMPTY, "set 1 has no entry")
    remove_files(home_paths["unlink"])
    if (result := client.rmdir(directories["unlink"])) != 0:
        failures.append(f"rmdir of an empty directory: {result=}")
    repair = cluster.run_admin("fsck", "--repair", is_quiet=True)
    if repair.returncode != 0 or "REPAIR" in repair.stdout:
        failures.append(f"fsck: exit_code={repair.returncode} repair_count={repair.stdout.count('REPAIR')}")
    check_old_files("repair")
    return "; ".join(failures)


run_test(check_promise)
