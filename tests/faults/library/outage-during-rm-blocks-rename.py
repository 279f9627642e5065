"""A set fails during `shoal rm -r`. A directory of the tree that is on other sets must still be movable.

With --control, the set fails without a removal.
"""
# Properties: seconds=25
import subprocess

from harness import (
    IS_CONTROL,
    SHOAL,
    Cluster,
    get_call_result,
    make_directory_on_set,
    publish_files,
    require_within,
    run_test,
)


def check_rename():
    cluster = Cluster(request_timeout="60s")
    cluster.create_volume(6)
    client = cluster.connect_client()
    healthy_id = cluster.locate_path("/")["inode"]["set_id"]
    project = make_directory_on_set(cluster, client, "project", healthy_id)
    job = make_directory_on_set(cluster, client, project[1:] + "/job", healthy_id)
    output = make_directory_on_set(cluster, client, job[1:] + "/output", 3 - healthy_id)
    publish_files(client, [f"{output}/file{index}" for index in range(1900)], 10)
    failed_names = cluster.list_members(3 - healthy_id)
    if not IS_CONTROL:
        subprocess.Popen([SHOAL, "rm", "-r", "--quiet", "--config", "client.toml", "shoal:" + project])
        require_within(lambda: cluster.get_counters()["request_counts"].get("prepare", 0) > 300, 60, "a removal")
    cluster.stop_nodes(*failed_names)
    result = get_call_result(cluster.connect_client("15s", raises_errors=True).rename, job, "/kept", 0)
    return result not in ("success", "ENOENT") and f"the rename gave {result}"


run_test(check_rename)
