"""One bit of a name flips in the leader's cache of index blocks. A lookup must still find that name, or give an error
other than ENOENT. With --control, no bit flips.
"""
# Properties: seconds=10
import errno
import signal

from harness import IS_CONTROL, Cluster, flip_bit_in_memory, publish_files, require, run_test

PATH = "/0-acknowledged-file-name"


def check_lookup():
    cluster = Cluster("20s")
    cluster.create_volume(3)
    publish_files(client := cluster.connect_client("60s"), [PATH])
    client.disconnect()
    cluster.run_checked("fsck", "--require-all-replicas")
    for name in cluster.server_names:  # Each server flushes its index.
        cluster[name].stop(signal.SIGTERM)
    for name in cluster.server_names:
        cluster[name].start()
    require(cluster.wait_until_healthy(120), "the restarted volume is not healthy")
    require(cluster.connect_client("60s").stat_path(PATH)[0] == 0, "the file is missing before the fault")
    client = cluster.connect_client()
    if not IS_CONTROL:
        flip_bit_in_memory(cluster[cluster.get_leader()].process.pid, PATH[1:].encode())
    return client.stat_path(PATH)[0] == -errno.ENOENT and "the acknowledged file gives ENOENT"


run_test(check_lookup)
