"""A revival of set 1 undoes a directory's widening, and set 2 keeps its attachment and entries. Files are then
published in the narrow directory, which widens again while the survivor of set 2 is stopped. After the revival of
set 2, those files must have their names, and no name of the first widening may return.
With --control, there is no first widening.
"""
# Properties: seconds=25
import signal

from harness import (
    IS_CONTROL,
    Cluster,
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
    client = cluster.connect_client(raises_errors=True)
    directory = make_directory_on_set(cluster, client, "directory", 1)

    def publish_named_files(prefix, file_count):
        publish_files(client, paths := [f"{directory}/{prefix}{index}" for index in range(file_count)])
        return paths

    def has_entry_on_set_2(paths):
        return any(cluster.locate_path(path)["entry"]["set_id"] == 2 for path in paths)

    def stop_survivor(set_id):
        survivor, *lost_members = [cluster[name] for name in cluster.list_members(set_id)]
        cluster.run_admin("fsck", "--require-all-replicas", is_quiet=True)
        survivor.stop(signal.SIGTERM)
        return survivor, lost_members

    def revive_set(set_id, survivor, lost_members):
        cluster.revive_set(set_id, survivor, lost_members)
        require(cluster.wait_until_healthy(), f"the revived set {set_id} is not healthy")

    members = stop_survivor(1)
    if not IS_CONTROL:
        lost_paths = publish_named_files("lost", OLD_FILE_COUNT + 4)
        require_within(lambda: has_entry_on_set_2(lost_paths), 60, "the first widening")
        require(has_entry_on_set_2(publish_named_files("lost-wide", 30)), "set 2 has not attached")
    revive_set(1, *members)
    client = cluster.connect_client(raises_errors=True)
    old_paths = publish_named_files("old", OLD_FILE_COUNT)
    require(not has_entry_on_set_2(old_paths), "the directory is wide")

    members = stop_survivor(2)
    publish_named_files("new", 4)
    require_within(lambda: has_entry_on_set_2(old_paths), 60, "the second widening")
    revive_set(2, *members)
    counts = count_read_results(cluster, old_paths)
    _, names = cluster.connect_client(raises_errors=True).list_directory(directory)
    lost_names = [name for name in names if name.startswith("lost")]
    if counts != {"intact": OLD_FILE_COUNT} or lost_names:
        return f"the old files are {counts}, and {len(lost_names)} names of the first widening have returned"


run_test(check_promise)
