"""Ways to exhaust the disk space of a set."""
import errno
import itertools
import os
import signal
import subprocess
import time

from .checks import MIB, get_call_result, log, require, require_within
from .processes import run_command


def fill_set(client):
    """Publishes files of 1 MiB, from /large0 on, until the set refuses one."""
    for index in itertools.count():
        if result := client.publish_file(f"/large{index}", os.urandom(MIB)):
            return require(result == -errno.ENOSPC, f"the last shoal_publish returned {result}")


def fill_directory_set(client, directory):
    """Fills only the set that holds `directory`, until it refuses even small writes."""
    size = MIB
    for file in [client.open_file(f"{directory}/filler{index}", os.O_CREAT | os.O_RDWR) for index in range(200)]:
        if size >= 256 and client.library.write_range(file, os.urandom(size), 0) < 0:
            size //= 4


def take_free_space(cluster):
    """Leaves under 1 MiB on each disk for 5 s."""
    for _ in range(50):
        for name, disk in cluster.disks.items():
            with open(disk + "/other", "ab") as file:
                while cluster.get_free_mib(name) > 0:
                    get_call_result(os.posix_fallocate, file.fileno(), file.seek(0, os.SEEK_END), MIB // 8)
        time.sleep(0.1)


def move_to_small_disks(cluster, size_mib):
    """Restarts each storage server on a new file system of `size_mib`, with its data directory."""
    servers = cluster.list_nodes("server")

    def get_used_mib(node):
        output = subprocess.run(["du", "-sm", node.data_directory], capture_output=True, text=True).stdout
        return int(output.split()[0])

    require_within(lambda: max(map(get_used_mib, servers)) < size_mib * 0.75, 120, "the freeing of old log segments")
    for node in servers:
        node.stop(signal.SIGTERM)
    for node in servers:
        cluster.create_disk(node.name, size_mib)
        run_command("mv", node.data_directory, cluster.disks[node.name])
        node.data_directory = f"{cluster.disks[node.name]}/{node.name}"
    log("free MiB:", [cluster.get_free_mib(node.name) for node in servers])
    for node in servers:
        node.start()
    require(cluster.wait_until_healthy(), "the cluster is not healthy on the small disks")
