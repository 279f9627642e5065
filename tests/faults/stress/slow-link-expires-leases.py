"""A running client keeps its buffered writes and its lock while its small writes fill a slow link.

Promise: docs/caching.md: buffered writes are lost "if the writer is stopped, dead, or cut off from a set that is
running. While a set is down or a link is slow, [another client] waits until they are saved" (V6). Only a "dead or
cut-off client" loses its locks (docs/guarantees.md; F9, D2).

Trigger: a library client sends 4 Mbit/s, without any outage. 200 of its threads publish 60 KB each, once. It then
appends to a file with SHOAL_O_WRITE_BEHIND, which another client reads. It also holds a lock. With --control, 8 threads
publish the same files.
"""
# Properties: seconds=60
import concurrent.futures
import ctypes
import fcntl
import os
import time

from harness import IS_CONTROL, Cluster, Library, create_client_namespace, log, require, run_test
from harness.buffering import open_library_tail

FILE_COUNT, FILE_SIZE = 200, 60000


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    reader = cluster.connect_client()
    create_client_namespace("4mbit").move_calling_thread()
    writer = cluster.connect_client()
    library = writer.library
    locked_file = writer.open_file("/lock", os.O_RDWR | os.O_CREAT)
    require(library.lock_file(locked_file, fcntl.F_WRLCK, 0) == 0, "a free lock was refused")
    file = writer.open_file("/output", os.O_WRONLY | os.O_CREAT | Library.O_WRITE_BEHIND)
    open_library_tail(library, file)
    content = os.urandom(FILE_SIZE)
    with concurrent.futures.ThreadPoolExecutor(8 if IS_CONTROL else FILE_COUNT) as executor:
        results = executor.map(lambda index: writer.publish_file(f"/file-{index}", content), range(FILE_COUNT))
        time.sleep(0.3)
        start_time = time.monotonic()
        write_result = library.write_range(file, b"second\n", 6)
        log(f"{write_result=} after {time.monotonic() - start_time:.1f} s; read: {reader.read_file('/output')}")
        require(not any(results), "shoal_publish failed")
    sync_result = library.fsync(file)
    lock_result = library.pread(locked_file, ctypes.create_string_buffer(1), 1, 0)
    log(outcome := f"{write_result=} {sync_result=} {lock_result=} content={reader.read_file('/output')}")
    return (sync_result < 0 or lock_result < 0) and outcome


run_test(check_promise)
