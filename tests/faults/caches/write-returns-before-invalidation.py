"""After a write has returned, a load from another mount's mapping must give the new bytes.

Case "large": no fault; the reading mount has 2 GiB of the file cached and mapped 48 times. Case "outage": a page
fault of the reading mount waits for a stopped set, which holds neither the inode nor the written chunk.

--control caches only 64 MiB, and leaves out that page fault.
"""
import mmap
import os
import signal
import subprocess
import sys
import time

# Properties: seconds=90 timeout=175
from harness import IS_CONTROL, MIB, LocalCluster, run_test

MADV_POPULATE_READ = 22


def read_with_sendfile(descriptor, offset):
    with open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), descriptor, offset, 3)
        return os.pread(copy.fileno(), 3, 0)


def write_and_check(case, path, descriptor, mapping, offset):
    assert mapping[offset : offset + 3] == b"old"
    start_time = time.monotonic()
    file = os.open(path, os.O_WRONLY)
    os.pwrite(file, b"new", offset)
    os.fsync(file)
    os.close(file)
    return_time = time.monotonic()
    loaded, sent = mapping[offset : offset + 3], read_with_sendfile(descriptor, offset)
    while mapping[offset : offset + 3] != b"new" and time.monotonic() < return_time + 40:
        time.sleep(0.01)
    if loaded == sent == b"new":
        return []
    return [
        f"{case}: write, fsync and close returned after {return_time - start_time:.1f} s; then load={loaded} "
        f"sendfile={sent}; the load stayed stale for {time.monotonic() - return_time:.1f} s"
    ]


def run_large_case(writer, reader):
    size = (64 if IS_CONTROL else 2048) * MIB
    with open(f"{writer}/large", "wb") as file:  # Sparse, so that the servers need no space.
        file.seek(size - 3)
        file.write(b"old")
    descriptor = os.open(f"{reader}/large", os.O_RDONLY)
    mappings = [mmap.mmap(descriptor, size, prot=mmap.PROT_READ) for _ in range(48)]
    for mapping in mappings:
        mapping.madvise(MADV_POPULATE_READ)
    return write_and_check("large", f"{writer}/large", descriptor, mappings[-1], size - 3)


def run_outage_case(cluster, writer, reader):
    chunk_sets, chunk_counts, servers = {}, {}, {}
    for index in range(40):
        with open(f"{writer}/striped", "ab") as file:
            file.write(b"old".ljust(MIB // 2, b".") * 2)
        location = cluster.locate_path("/striped")
        for item in location["later_chunks"]:
            if item["chunk_count"] != chunk_counts.get(item["set_id"], 0):
                chunk_sets[index] = item["set_id"]
            chunk_counts[item["set_id"]], servers[item["set_id"]] = item["chunk_count"], item["servers"]
    inode_set = location["inode"]["set_id"]
    blocked_index = min(index for index, set_id in chunk_sets.items() if set_id != inode_set)
    written_index = max(index for index, set_id in chunk_sets.items() if set_id == inode_set)
    descriptor = os.open(f"{reader}/striped", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    offset = written_index * MIB + MIB // 2  # The kernel's read-around stays within that chunk.
    assert mapping[offset] == ord("o")
    time.sleep(3)
    pids = [cluster.get_pid(name) for name in servers[chunk_sets[blocked_index]]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    resumer = subprocess.Popen(["sh", "-c", 'sleep 20; kill -CONT "$@"', "sh", *map(str, pids)])
    if not IS_CONTROL:
        script = f"import mmap; mmap.mmap({descriptor}, 0, prot=mmap.PROT_READ)[{blocked_index * MIB + MIB // 2}]"
        subprocess.Popen([sys.executable, "-c", script], pass_fds=[descriptor])
    time.sleep(2)
    violations = write_and_check("outage", f"{writer}/striped", descriptor, mapping, offset)
    resumer.wait()
    return violations


def list_violations():
    violations = []
    cluster = LocalCluster(6, mount_options="allow_other")
    writer, reader = cluster.mount_volume(), cluster.mount_volume()
    violations += run_outage_case(cluster, writer, reader)
    violations += run_large_case(writer, reader)
    return violations


run_test(list_violations)
