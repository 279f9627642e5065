"""Two members of a set are erased while mounts and library clients publish files. The store's members restart during
the recovery. Earlier clients must get no answer afterwards, not even from a cache, and their locks must end.
Each acknowledged file must be intact, at the latest once it is accepted. With --control, the store keeps running.
"""
# Properties: seconds=20
import collections
import errno
import fcntl
import itertools
import os

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, make_content, make_directory_on_set, read_file
from harness import require_within, run_test, start_thread, wait_until, write_file

MAX_FILE_COUNT = 2000


def publish_on_mount(path, content):
    with open(path + ".tmp", "wb", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())
    os.rename(path + ".tmp", path)


def publish_until_error(publish, prefix, sizes, last_results):
    for index in range(MAX_FILE_COUNT):
        path, size = f"{prefix}-{index}", 2 * MIB if index % 50 == 0 else 4096
        if (result := get_call_result(publish, path, make_content(path, size))) != "success":
            break
        sizes[path] = size
    last_results.append(result)


def check_promise():
    cluster = Cluster("120s")
    cluster.create_volume(6)
    client, old_mount = cluster.connect_client(raises_errors=True), cluster.mount_volume()
    directories = [make_directory_on_set(cluster, client, f"set{set_id}-", set_id) for set_id in (1, 2)]
    write_file(cached_path := f"{old_mount}{directories[0]}/cached", b"old")
    fcntl.flock(descriptor := os.open(cached_path, os.O_RDONLY), fcntl.LOCK_EX)
    sizes, last_results = {}, []
    publishers = dict(library=client.publish_file, mount=lambda path, data: publish_on_mount(old_mount + path, data))
    for (name, publish), directory in itertools.product(publishers.items(), directories):
        start_thread(publish_until_error, publish, f"{directory}/{name}", sizes, last_results)
    require_within(lambda: read_file(cached_path) and len(sizes) > 500, 60, "the load")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    lost_members[0].stop()
    client.publish_file(directories[1] + "/barrier")  # From here on, the survivor has every acknowledged change.
    lost_members[1].stop()
    cluster.revive_set(2, survivor, lost_members)
    for node in [] if IS_CONTROL else cluster.list_store_members():
        node.stop()
        node.start()
        cluster.get_status()

    def poll_until_healthy():
        get_call_result(os.pread, descriptor, 3, 0)
        return cluster.get_status().get("health") == "healthy"

    require_within(poll_until_healthy, 90, "the end of the recovery")
    new_mount = cluster.mount_volume()
    write_file(new_path := f"{new_mount}{directories[0]}/cached", b"new")
    calls = [(os.pread, descriptor, 3, 0), (os.stat, cached_path), (os.listdir, old_mount + directories[0])]
    if (results := [get_call_result(*call) for call in calls]) != ["ESHUTDOWN"] * len(calls):
        return f"the earlier mount was not evicted: {results=}"
    require_within(lambda: len(last_results) == 4, 60, "the end of the publishers")
    reader, counts = cluster.connect_client(), collections.Counter()
    report = cluster.run_admin("fsck").stdout
    results = {path: reader.read_file(path, size + 1) for path, size in sizes.items()}
    cluster.run_checked("fsck", "--accept", "/")
    for path, result in results.items():
        if result == -errno.EIO and f"path: {path}\n" in report:
            result = reader.read_file(path)
        counts["intact" if result == make_content(path, sizes[path]) else path] += 1
    log(counts, last_results)
    if set(counts) != {"intact"}:
        return f"the acknowledged files are {counts}"
    lock_call = fcntl.flock, os.open(new_path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB
    return not wait_until(lambda: get_call_result(*lock_call) == "success", 90) and "the evicted mount keeps its lock"


run_test(check_promise)
