"""A mount stores to an allocated page of a shared mapping while the set is full. Another mount must load that store.

If the store is lost, the writer's msync must report ENOSPC. With --hole, the page holds only one byte.
With --control, the set is not filled.
"""
# Properties: seconds=15 timeout=170 variant=hole
import mmap
import os
import sys

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, run_test, write_file
from harness.full_set import fill_set
from harness.mappings import check_load

SIZE = 4096


def check_store():
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    mounts, client = [cluster.add_mount() for _ in range(2)], cluster.connect_client()
    write_file(mounts[0].path + "/file", b"\1" * (1 if "--hole" in sys.argv else SIZE))
    os.truncate(mounts[0].path + "/file", SIZE)
    writer, reader = (mmap.mmap(os.open(mount.path + "/file", os.O_RDWR), 0) for mount in mounts)
    require(reader[0] == 1 and writer[0] == 1, "the mappings lack the initial content")
    if not IS_CONTROL:
        filler = client.open_file("/filler", os.O_CREAT | os.O_RDWR)
        fill_set(client)
        offset, length = 0, MIB
        while length >= SIZE // 4:
            if client.library.write_range(filler, os.urandom(length), offset) >= 0:
                offset += length
            else:
                length //= 4
    writer[0] = 2
    violation = check_load(reader, 0, 2)
    result = get_call_result(writer.flush)
    return violation and f"{violation}; msync={result} saved_value={client.read_file('/file')[0]}"


run_test(check_store)
