"""make fills a wide directory from a source file, which is edited 3 s later. A set is then down for some seconds,
during which one stat reaches the directory. Afterwards make must still find the directory older than its source.

With --unrelated, the set that is down has never changed the directory, and the home has had a failover.
With --control, no set stops.
"""
# Properties: seconds=25 variant=unrelated
import concurrent.futures
import os
import sys
import time

from harness import IS_CONTROL, Cluster, log, make_directory_on_set, require, run_command, run_test, write_file


def check_make():
    cluster = Cluster("60s")
    cluster.start_store()
    cluster.start_servers(6)
    cluster.run_checked("create-volume", "--always-wide")
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    client = cluster.connect_client(raises_errors=True)
    directory = make_directory_on_set(cluster, client, "output", 1)
    root = cluster.mount_volume()
    descriptor = os.open(root + directory, os.O_RDONLY)
    write_file(root + "/Makefile", f"{directory[1:]}: source\n\ttrue\n".encode())
    members = cluster.list_members(2)
    names = [f"{directory}/{index}" for index in range(20)]
    if "--unrelated" in sys.argv:
        client.publish_file(names[0])
        for name in names[1:]:
            client.publish_file(name)
        names = [name for name in names if cluster.locate_path(name)["entry"]["set_id"] == 1][:1]
        os.utime(descriptor)
        os.fstat(descriptor)
        time.sleep(1)
        cluster.connect_client(raises_errors=True).unlink(names[0])
        leader = cluster[cluster.get_leader(1)]
        leader.stop()
        time.sleep(2)
        leader.start()
    else:
        for name in names:
            client.publish_file(name)
    last_change_time = time.time()
    time.sleep(3)
    write_file(root + "/source", b"edited")
    time.sleep(1)
    if not IS_CONTROL:
        cluster.stop_nodes(*members)
    concurrent.futures.wait([concurrent.futures.ThreadPoolExecutor().submit(os.fstat, descriptor)], 6)
    for member in [] if IS_CONTROL else members:
        cluster[member].start()
    require(cluster.wait_until_healthy(), "the volume is not healthy")
    time.sleep(2)
    lead = os.fstat(descriptor).st_mtime - last_change_time
    log(f"the final mtime is {lead:.2f} s after the last change")
    result = run_command("make", "--question", "-C", root, check=False)
    return result.returncode != 1 and f"make skips the rebuild: the mtime is {lead:.1f} s after the last change"


run_test(check_make)
