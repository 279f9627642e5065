"""A purge by age removes no new file while one set's clocks are wrong and the other set is down.

Promise: "Criteria of age and `--histogram` fail while the clocks of two sets differ by over a minute"
(docs/find.md), and a purge removes only files that meet its criteria (T8, T9).

Trigger: the clocks of one set jump ahead by 40 days, and the other set is unavailable when the purge starts. The
host's clock is right. With --listing, the command only lists the files. With --control, the other set runs.
"""
# Properties: seconds=25 variant=listing
import sys
import time

from harness import (
    IS_CONTROL,
    Cluster,
    log,
    make_directory_on_set,
    publish_files,
    run_shoal,
    run_test,
)
from harness.clocks import make_node_clock_prefix, set_clock_offset

FILE_COUNT = 5


def check_promise():
    cluster = Cluster("8s")
    cluster.create_volume(6, get_prefix=make_node_clock_prefix)
    client = cluster.connect_client()
    set_id = cluster.locate_path("/")["inode"]["set_id"]
    directory = make_directory_on_set(cluster, client, "scratch", set_id)
    publish_files(client, [f"{directory}/{index}" for index in range(FILE_COUNT)])
    other_members = cluster.list_members(3 - set_id)
    for name in cluster.list_members(set_id):
        set_clock_offset(40 * 86400, name)
    time.sleep(5)
    if not IS_CONTROL:
        cluster.stop_nodes(*other_members[:2])
    arguments = ["find", "--config", cluster.client_config, "shoal:" + directory, "--older-than=30d"]
    is_listing = "--listing" in sys.argv
    result = run_shoal(*arguments, *([] if is_listing else ["--delete"]), check=False)
    log(f"exit {result.returncode}: {result.stderr}")
    if is_listing:
        return result.stdout and f"the search listed files of the last minute: {result.stdout}"
    removed_count = FILE_COUNT - len(set(client.list_directory(directory)[1]) - {".", ".."})
    return removed_count and f"the purge exited with {result.returncode}, and removed {removed_count} new files"


run_test(check_promise)
