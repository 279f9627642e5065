"""A mount fetches an unchanged file once, also for concurrent readers, and its cache hides no change: its own or
another mount's, or one during a pause or a partition. With --control, there is no pause or partition.
"""
# Properties: seconds=30
import concurrent.futures
import mmap
import os
import random
import re
import signal
import urllib.request

from harness import IS_CONTROL, MIB, Cluster, log, make_content, run_test, write_file

METRICS_ADDRESS = "127.0.0.1:9100"
REFERENCE_SIZE, CHANGED_SIZE, READ_LENGTH = 32 * MIB, 3 * MIB, 64 * 1024


def get_metric(name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{METRICS_ADDRESS}/metrics", timeout=30).read().decode()
    return float(re.search(rf"^shoal_mount_{name} (\S+)", text, re.MULTILINE)[1])


def read_sequentially(path):
    with open(path, "rb", buffering=0) as file:
        return b"".join(iter(lambda: file.read(READ_LENGTH), b""))


def read_randomly(file):
    offsets = range(0, os.fstat(file.fileno()).st_size, READ_LENGTH)
    parts = {offset: os.pread(file.fileno(), READ_LENGTH, offset) for offset in random.sample(offsets, len(offsets))}
    return b"".join(parts[offset] for offset in offsets)


def read_mapping(file):
    with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        return mapping[:]


def check_content(file, expected_content, event):
    results = dict(random=read_randomly(file), sequential=read_sequentially(file.name), mapped=read_mapping(file))
    yield from (f"a {kind} read differs after {event}" for kind in results if results[kind] != expected_content)


def check_fetched_bytes(reader, writer):
    write_file(writer.path + "/reference", content := make_content("reference", REFERENCE_SIZE))
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        if any(result != content for result in executor.map(read_sequentially, [reader.path + "/reference"] * 8)):
            yield "a concurrent first read differs"
    if not REFERENCE_SIZE <= (fetched_bytes := get_metric("fetched_bytes_total")) <= REFERENCE_SIZE + 2 * MIB:
        yield f"eight readers of {REFERENCE_SIZE} bytes caused {fetched_bytes=}"
    with open(reader.path + "/reference", "rb") as file:
        yield from check_content(file, content, "no change")
    if refetched_bytes := get_metric("fetched_bytes_total") - fetched_bytes:
        yield f"further reads of an unchanged file caused {refetched_bytes=}"


def apply_change(path, change, expected_content):
    """Applies `change` to the file and to the bytearray `expected_content`."""
    offset, content = 2 * MIB + 5000, os.urandom(100)
    with open(path, "r+b", buffering=0) as file:
        if change == "truncation":
            file.truncate(MIB + 1)
            file.truncate(CHANGED_SIZE)
            offset, content = MIB + 1, bytes(CHANGED_SIZE - MIB - 1)
        elif change == "store":
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[offset : offset + len(content)] = content
        else:
            offset = 10 if change == "write to the first chunk" else offset
            os.pwrite(file.fileno(), content, offset)
    expected_content[offset : offset + len(content)] = content


def check_changes(reader, writer):
    write_file(writer.path + "/changed", content := bytearray(make_content("changed", CHANGED_SIZE)))
    with open(reader.path + "/changed", "rb") as file:
        yield from check_content(file, content, "the creation")
        for mount in (reader, writer):
            for change in ("write", "write to the first chunk", "truncation", "store"):
                apply_change(mount.path + "/changed", change, content)
                yield from check_content(file, content, f"a {change} on {mount.name}")
        faults = dict(partition=(reader.start_partition, reader.end_partition))
        faults["pause"] = (
            lambda: os.kill(reader.process_id, signal.SIGSTOP),
            lambda: os.kill(reader.process_id, signal.SIGCONT),
        )
        for name, (start_fault, end_fault) in () if IS_CONTROL else faults.items():
            start_fault()
            apply_change(writer.path + "/changed", "write", content)
            end_fault()
            yield from check_content(file, content, f"a write during a {name}")


def check_cache():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    reader = cluster.add_mount(options=f"allow_other,page_cache,read_cache=64MiB,metrics_address={METRICS_ADDRESS}")
    writer = cluster.add_mount(options="page_cache")
    violations = [*check_fetched_bytes(reader, writer), *check_changes(reader, writer)]
    log(f"hit_bytes={get_metric('read_cache_hit_bytes_total')}")
    return violations


run_test(check_cache)
