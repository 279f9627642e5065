"""A library client dies after a large write with SHOAL_O_WRITE_BEHIND has returned. The file must have all or none.

The file always holds a prefix of whole writes (docs/caching.md). No server fails. With --control, the call is a
shoal_append.
"""
# Properties: seconds=25
import multiprocessing
import os

from harness import IS_CONTROL, MIB, Client, Cluster, Library, log, require, run_test

RECORD_SIZE = 8 * MIB + 4096
FILE_COUNT = 4


def write_and_exit(config, path):
    client = Client(config, raises_errors=True)
    library, content = client.library, b"x" * RECORD_SIZE
    file = client.open_file(path, os.O_CREAT | os.O_WRONLY | Library.O_WRITE_BEHIND)
    library.write_range(file, content, 0)
    if IS_CONTROL:
        length = library.append(file, content, RECORD_SIZE, None)
    else:
        length = library.pwrite(file, content, RECORD_SIZE, RECORD_SIZE)
    os._exit(length != RECORD_SIZE)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    paths = [f"/output{index}" for index in range(FILE_COUNT)]
    for path in paths:
        writer = multiprocessing.Process(target=write_and_exit, args=(cluster.client_config, path))
        writer.start()
        writer.join()
        require(writer.exitcode == 0, f"the writer exited with {writer.exitcode}")
    root = cluster.mount_volume()
    log(sizes := [os.path.getsize(root + path) for path in paths])
    if any(size % RECORD_SIZE for size in sizes):
        return f"each file had two writes of {RECORD_SIZE} bytes, and their sizes are {sizes}"


run_test(check_promise)
