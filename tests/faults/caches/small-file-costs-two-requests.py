"""A mount that reads another's small files must get their content with their lookups. A change between such a lookup
and the open, or after the open, must still be visible to read, fstat and a mapping.

With --control, no file changes.
"""
# Properties: seconds=12
import json
import mmap
import os

from harness import IS_CONTROL, LocalCluster, make_content, read_file, run_shoal, run_test, write_file

FILE_COUNT = 200
FILE_SIZE = 4096


def publish_file(path, content):
    write_file(path + ".tmp", content)
    os.rename(path + ".tmp", path)


def change_content(path, index):
    with open(path, "r+b", buffering=0) as file:
        if index % 3 == 0:
            file.write(b"overwrite")
        elif index % 3 == 1:
            file.truncate(FILE_SIZE // 2)
        else:
            os.pwrite(file.fileno(), b"extension", FILE_SIZE)


def check_reads():
    cluster = LocalCluster(3)
    writer, reader = cluster.mount_volume(), cluster.mount_volume()

    def count_content_requests():
        counters = run_shoal("counters", "--config", cluster.admin_config, "--json").stdout
        return json.loads(counters)["request_counts"].get("read_chunk", 0)

    first_count = count_content_requests()
    for index in range(FILE_COUNT):
        publish_file(f"{writer}/{index}", content := make_content(str(index), FILE_SIZE))
        if read_file(f"{reader}/{index}") != content:
            return f"file {index} has wrong content"
    # On a slow machine, some short leases expire before the open.
    if (request_count := count_content_requests() - first_count) > FILE_COUNT * 3 / 4:
        return f"reading {FILE_COUNT} files sent {request_count} requests for content"

    for index in range(FILE_COUNT):
        source, path = f"{writer}/changed-{index}", f"{reader}/changed-{index}"
        publish_file(source, make_content(str(index), FILE_SIZE))
        is_opened_first = index % 2 == 0
        descriptor = os.open(path, os.O_RDONLY if is_opened_first else os.O_PATH)
        if not IS_CONTROL:
            change_content(source, index)
        if not is_opened_first:
            os.dup2(reopened := os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY), descriptor)
            os.close(reopened)
        expected = read_file(source)
        with mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            if mapping[:] != expected or os.pread(descriptor, 2 * FILE_SIZE, 0) != expected:
                return f"file {index} has its old content, {is_opened_first=}"
        os.close(descriptor)


run_test(check_reads)
