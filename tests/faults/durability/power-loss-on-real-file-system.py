"""All three file systems of a set are shut down without a flush, under load. Every acknowledged file must survive.

They are ext4 with a journal. unjournaled-ext4-is-refused covers the other kind.
"""
# Properties: seconds=100 needs=loop
import fcntl
import itertools
import os
import random
import signal
import struct
import threading
import time

from harness import (
    Cluster,
    log,
    make_content,
    remove_host_marks,
    require,
    require_within,
    run_command,
    run_test,
    signal_processes,
)

FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
ROUND_COUNT = 12


def publish_and_truncate(client, prefix, sizes, stop_event):
    for index in itertools.count():
        path, size = f"/{prefix}-{index}", random.choice([100, 3000, 3000, 3000, 20000, 100000])
        if stop_event.is_set() or client.publish_file(path, make_content(path, size)) != 0:
            return
        if random.random() < 0.9:
            client.truncate(path, 0)
        else:
            sizes[path] = size


def cut_power(cluster):
    """Continues from a copy of each image, since the unmount could write further blocks."""
    signal_processes([cluster[name].process.pid for name in cluster.server_names], signal.SIGSTOP)
    for path in cluster.disks.values():
        require(os.path.ismount(path), f"{path} is not a mount point")
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
    for path in cluster.disks.values():
        run_command("cp", path + ".img", path + ".copy")
    cluster.stop_nodes(*cluster.server_names)
    remove_host_marks()
    for path in cluster.disks.values():
        run_command("umount", path)
        os.rename(path + ".copy", path + ".img")
        run_command("mount", "-o", "loop", path + ".img", path)


def has_leader(cluster):
    return any(server.get("leader") for server in cluster.get_counters().get("servers", []))


def restart_stopped_members(cluster):
    """Restarts them for 20 s, as systemd would, and returns the health."""
    for _ in range(20):
        cluster.restart_exited_nodes()
        time.sleep(1)
    cluster.run_admin("status")
    for name in cluster.server_names:
        log(name, [line[25:200] for line in cluster[name].read_log().splitlines() if "[error]" in line][:2])
    return cluster.get_status()["health"]


def check_files():
    cluster = Cluster("20s", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, 1024)
    cluster.create_volume(3)
    sizes = {}
    for round_index in range(ROUND_COUNT):
        client, stop_event = cluster.connect_client("1s"), threading.Event()
        threads = [
            threading.Thread(target=publish_and_truncate, args=(client, f"{round_index}-{index}", sizes, stop_event))
            for index in range(4)
        ]
        for thread in threads:
            thread.start()
        time.sleep(random.uniform(0.5, 6))
        cut_power(cluster)
        stop_event.set()
        for thread in threads:
            thread.join()
        for name in cluster.server_names:
            cluster[name].start()
        require_within(lambda: has_leader(cluster), 60, "an election")
        client = cluster.connect_client()
        for path, size in sizes.items():
            if (result := client.read_file(path, size + 1)) != make_content(path, size):
                health = restart_stopped_members(cluster)
                outcome = result if isinstance(result, int) else "wrong content"
                return f"{round_index=}: {path} gives {outcome}; {health=}"
    damage_count = sum(cluster[name].read_log().count("may be missing") for name in cluster.server_names)
    log(f"file_count={len(sizes)} {damage_count=}")
    exit_code = cluster.run_admin("fsck", "--scrub").returncode
    time.sleep(2)
    has_repairs = "Repaired:" in cluster.run_admin("status").stdout
    if damage_count or exit_code or has_repairs:
        return f"synced data was damaged: {damage_count=} fsck_{exit_code=} {has_repairs=}"


run_test(check_files)
