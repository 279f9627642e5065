"""An overwrite crosses a chunk boundary while one set is full. If it gives ENOSPC, the file must be unchanged.

With --library it uses shoal_pwrite_ordered. With --control the overwrite lies within the first chunk.
"""
# Properties: seconds=15 variant=library
import os
import sys

from harness import (
    IS_CONTROL,
    MIB,
    LocalCluster,
    get_call_result,
    log,
    make_directory_on_set,
    require,
    run_test,
    write_file,
)
from harness.full_set import fill_directory_set

OLD_CONTENT = b"o" * (MIB + 8192)


def check_promise():
    cluster = LocalCluster(6, memory="32MiB", capacity="64MiB")
    cluster.run_checked("rebalance", "pause")
    client, root = cluster.connect_client(), cluster.mount_volume()
    directory = make_directory_on_set(cluster, client, "directory", 1)
    # Each file's second chunk is on set 2 with a probability of 1/2.
    paths = [f"{directory}/file{index}" for index in range(24)]
    for path in paths:
        write_file(root + path, OLD_CONTENT)
    fill_directory_set(client, directory)

    def overwrite_range(path, content, offset):
        if "--library" in sys.argv:
            file = client.open_file(path, os.O_WRONLY)
            count = client.library.pwrite_ordered(file, content, len(content), offset)
            expected = OLD_CONTENT[:offset] + content[:count] + OLD_CONTENT[offset + count:]
            require(count < 0 or client.read_file(path) == expected, f"{path} is wrong after a write of {count=}")
            return get_call_result(client.library.check_result, count)
        descriptor = os.open(root + path, os.O_WRONLY)
        result = get_call_result(os.pwrite, descriptor, content, offset)
        os.close(descriptor)
        return result

    refused_count = changed_count = old_mtime_count = 0
    for path in paths:
        mtime = client.get_times(path)[0]
        result = overwrite_range(path, b"n" * (MIB // 2), MIB // 2 + (0 if IS_CONTROL else 4096))
        refused_count += result == "ENOSPC"
        if result == "ENOSPC" and client.read_file(path) != OLD_CONTENT:
            changed_count += 1
            old_mtime_count += client.get_times(path)[0] == mtime
    require(refused_count, "no write gave ENOSPC")
    result = f"{changed_count} changed their file, {old_mtime_count} with its old mtime"
    log(f"{refused_count} writes gave ENOSPC; {result}")
    return [result] if changed_count else []


run_test(check_promise)
