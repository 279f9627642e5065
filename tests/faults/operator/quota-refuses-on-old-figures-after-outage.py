"""A write that fits after a truncation on another set succeeds, also just after an outage of that set.

Promise: "a refusal never rests on old figures, except those of a set that is down" (docs/projects.md).

Trigger: a poll of the project's home has timed out during that set's outage, which has ended. With --control,
there is no outage.
"""
# Properties: seconds=45
import errno
import os
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_test


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "2MiB")
    home_id = cluster.locate_path("/project")["inode"]["set_id"]
    client = cluster.connect_client()
    library, directory = client.library, make_directory_on_set(cluster, client, "project/directory", 3 - home_id)
    old_files = [client.open_file(f"{directory}/{index}", os.O_RDWR | os.O_CREAT) for index in range(2)]
    new_file = client.open_file("/project/new", os.O_RDWR | os.O_CREAT)
    for file in old_files:
        require(library.write_range(file, b"x" * MIB, 0) == MIB, "a write of the setup failed")
    members = [] if IS_CONTROL else cluster.list_members(3 - home_id)
    time.sleep(4)
    cluster.stop_nodes(*members)
    require(library.write_range(new_file, b"x" * MIB, 0) == -errno.EDQUOT, "the project is not full")
    time.sleep(14)
    for name in members:
        cluster[name].start()
    require(cluster.wait_until_healthy(), "the volume is not healthy")
    time.sleep(3)
    require(library.ftruncate(old_files[0], MIB - 4096) == 0, "the first truncation failed")
    time.sleep(0.1)
    require(library.ftruncate(old_files[1], 0) == 0, "the second truncation failed")
    result = library.write_range(new_file, b"x" * MIB, 0)
    log(cluster.run_checked("project", "list").stdout)
    return result != MIB and f"a write that fits gave {errno.errorcode.get(-result, result)} in a healthy volume"


run_test(check_promise)
