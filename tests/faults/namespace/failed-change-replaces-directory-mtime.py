"""A wide directory has a modification time that a caller has set, as after tar or rsync. Two mounts then repeat an
rmdir of its non-empty subdirectory, which fails, and stat the directory. Its times must stay the same.

With --outage, one rmdir fails, and the set of that name is then down during one path walk.
With --control, no rmdir is called.
"""
# Properties: seconds=15 variant=outage
import concurrent.futures
import os
import sys
import time

from harness import IS_CONTROL, Cluster, get_call_result, make_directory_on_set, require, run_test, write_file

OLD_TIME = 1_000_000_000


def check_times():
    cluster = Cluster("60s")
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--always-wide")
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    directory = make_directory_on_set(cluster, cluster.connect_client(), "directory", 1)
    paths = [cluster.mount_volume() + directory for _ in range(2)]
    for index in range(20):
        os.mkdir(f"{paths[0]}/{index}")
        write_file(f"{paths[0]}/{index}/file", b"")
    name = next(index for index in range(20) if cluster.locate_path(f"{directory}/{index}")["entry"]["set_id"] == 2)
    os.utime(paths[0], (OLD_TIME, OLD_TIME))
    members = cluster.list_members(2)
    descriptor = os.open(paths[1], os.O_RDONLY)
    for index in range(1 if "--outage" in sys.argv else 40):
        if not IS_CONTROL:
            require(get_call_result(os.rmdir, f"{paths[index % 2]}/{name}") == "ENOTEMPTY", "rmdir did not fail")
    if "--outage" in sys.argv:
        cluster.stop_nodes(*members)
        concurrent.futures.wait([concurrent.futures.ThreadPoolExecutor().submit(os.fstat, descriptor)], 6)
        for member in members:
            cluster[member].start()
        require(cluster.wait_until_healthy(), "the volume is not healthy")
    time.sleep(2)
    actual_time = os.fstat(descriptor).st_mtime
    return actual_time != OLD_TIME and f"the mtime of an unchanged directory is {actual_time}, expected {OLD_TIME}"


run_test(check_times)
