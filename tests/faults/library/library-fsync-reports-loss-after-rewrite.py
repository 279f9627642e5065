"""shoal_close reports lost writes. The shoal_fsync of a complete rewrite with O_TRUNC must then succeed.

A mount's append during a partition loses the writes.
With --remote, another client empties the file.
"""
# Properties: seconds=20 variant=remote
import os
import sys

from harness import Cluster, Library, log, require, run_test
from harness.buffering import LibraryHost, lose_write, open_library_tail


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    root, host, client = cluster.mount_volume(options="allow_other"), LibraryHost(), cluster.connect_client()
    library = client.library
    file = client.open_file("/output", os.O_CREAT | os.O_WRONLY | Library.O_WRITE_BEHIND)
    open_library_tail(library, file)
    lose_write(host, root + "/output", library.write_range, file, b"last\n", 6)
    require(library.close(file) < 0, "shoal_close reported no loss")
    truncating_client = cluster.connect_client() if "--remote" in sys.argv else client
    file = truncating_client.open_file("/output", os.O_WRONLY | os.O_TRUNC | Library.O_WRITE_BEHIND)
    if truncating_client is not client:
        require(library.close(file) == 0, "the other client's shoal_close failed")
        file = client.open_file("/output", os.O_WRONLY | Library.O_WRITE_BEHIND)
    require(library.write_range(file, b"ab", 0) == 2, "the rewrite failed")
    result = library.fsync(file)
    log(description := f"shoal_fsync of the rewrite gave {result}")
    return result != 0 and description


run_test(check_promise)
