"""While a set is down, `shoal find --older-than` works in a tree that has no record on that set.

Promise: while a set is down, calls that need none of its records continue (N6).

Trigger: an outage of any set of the volume. With --control, no set is down.
"""
# Properties: seconds=25
from harness import IS_CONTROL, Cluster, make_directory_on_set, publish_files, require, run_shoal, run_test


def check_promise():
    cluster = Cluster("8s")
    cluster.create_volume(6)
    client = cluster.connect_client()
    set_id = cluster.locate_path("/")["inode"]["set_id"]
    directory = make_directory_on_set(cluster, client, "scratch", set_id)
    publish_files(client, [f"{directory}/{index}" for index in range(5)])
    if not IS_CONTROL:
        cluster.stop_nodes(*cluster.list_members(3 - set_id))
    search = ["find", "--config", cluster.client_config, "shoal:" + directory]
    require(len(run_shoal(*search, "--min-size=1").stdout.split()) == 5, "the search by size is incomplete")
    result = run_shoal(*search, "--older-than=0s", check=False)
    file_count = len(result.stdout.split())
    return file_count != 5 and f"the search by age gave {file_count=} of 5: {result.stderr}"


run_test(check_promise)
