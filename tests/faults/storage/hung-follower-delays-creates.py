"""Set 1 is full and set 2 has space. One follower of set 1 has a hung disk, and a file of 4 KiB is removed.
A create of 1 MiB in a directory of set 1 must go to set 2 without waiting 40 s for that follower.
With --control, no file is removed.
"""
# Properties: seconds=30 needs=loop
import errno
import os
import time

from harness import IS_CONTROL, MIB, Cluster, log, make_directory_on_set, require, run_command, run_test


def check_promise():
    cluster = Cluster("90s", capacity="64MiB")
    # Freezing the outer file system hangs the loop device, but not the server's event loop.
    for name in (f"s{index}" for index in range(1, 7)):
        cluster.create_disk(f"outer-{name}", 384)
        cluster.create_disk(name, 256, parent=cluster.disks[f"outer-{name}"])
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "full", 1)
    paths = [f"{directory}/f{index}" for index in range(80)]
    require(not any(map(client.publish_file, paths)), "publish failed")
    require(client.publish_file(f"{directory}/small", bytes(4096)) == 0, "publish failed")
    require(any(client.write_file(path, os.urandom(MIB)) == -errno.ENOSPC for path in paths), "set 1 is not full")
    disk = cluster.disks["outer-" + min(set(cluster.list_members(1)) - {cluster.get_leader()})]
    run_command("fsfreeze", "-f", disk)
    try:
        require(IS_CONTROL or client.unlink(f"{directory}/small") == 0, "unlink failed")
        time.sleep(8)  # The file is freed after about 6 s.
        start_time = time.monotonic()
        result = client.publish_file(f"{directory}/new", os.urandom(MIB))
        seconds = time.monotonic() - start_time
    finally:
        run_command("fsfreeze", "-u", disk)
    log(outcome := f"shoal_publish returned {result} after {seconds:.1f} s")
    return (result != 0 or seconds > 35) and outcome


run_test(check_promise)
