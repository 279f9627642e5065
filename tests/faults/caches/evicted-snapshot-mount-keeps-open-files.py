"""Once `shoal clients evict` has succeeded, the mount of a snapshot serves no descriptor or mapping from its cache.

Until then, a cached file stays readable while any one set answers: the test first stops the set of the root.
With --listed, the mount uses that set after its restart, so the eviction needs no --force.
"""
# Properties: seconds=40 variant=listed
import json
import mmap
import os
import signal
import sys
import time

from harness import Cluster, get_call_result, read_file, run_test, wait_until, write_file


def load_in_child(mapping):
    if (process_id := os.fork()) == 0:
        os._exit(mapping[0])
    return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    write_file(cluster.mount_volume() + "/file", b"\1" * 4096)
    cluster.run_checked("snapshot", "create", "/", "first")
    mount_point = cluster.mount_volume(options="snapshot=first")
    descriptor = os.open(path := mount_point + "/file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    clients = json.loads(cluster.run_checked("clients", "--json").stdout)["clients"]
    client_id = next(client["id"] for client in clients if client["mount_point"] == mount_point)
    if mapping[0] != 1:
        return "the mapping has wrong content"

    servers = json.loads(cluster.run_checked("locate", "/", "--json").stdout)["inode"]["servers"]
    cluster.stop_nodes(*servers)
    time.sleep(3)
    if (result := get_call_result(read_file, path)) != "success":
        return f"while the set of the root was down, the read of a cached file gave {result}"
    for name in servers:
        cluster[name].start()

    if "--listed" in sys.argv:
        if (result := get_call_result(os.stat, mount_point + "/uncached")) != "ENOENT":
            return f"after the restart, the stat of a missing name gave {result}"
        cluster.run_checked("clients", "evict", client_id)
    else:
        cluster.run_checked("clients", "evict", "--force", client_id)
    results = {
        "fstat": get_call_result(os.fstat, descriptor),
        "pread": get_call_result(os.pread, descriptor, 1, 0),
        "open": get_call_result(os.open, path, os.O_RDONLY),
    }
    if set(results.values()) != {"ESHUTDOWN"}:
        return f"after the eviction, the calls gave {results}"
    return not wait_until(lambda: load_in_child(mapping) == -signal.SIGBUS, 20) and "the mapping stays readable"


run_test(check_promise)
