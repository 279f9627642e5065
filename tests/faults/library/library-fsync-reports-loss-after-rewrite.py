"""shoal_close reports lost writes. The shoal_fsync of a complete rewrite with O_TRUNC must then succeed.

An outage beyond request_timeout loses the writes. With --control, the outage is short.
With --remote, another client empties the file.
"""
# Properties: seconds=20 variant=remote
import os
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, Library, log, require, require_timing, run_test, signal_processes


def check_promise():
    cluster = Cluster("5s")
    cluster.create_volume(3)
    client = cluster.connect_client()
    library = client.library
    process_ids = [node.process.pid for node in cluster.list_nodes("server")]
    file = client.open_file("/output", os.O_CREAT | os.O_WRONLY | Library.O_WRITE_BEHIND)
    require(library.write_range(file, b"a", 0) == 1, "the first write failed")
    signal_processes(process_ids, signal.SIGSTOP)
    require_timing(library.write_range(file, b"b", 1) == 1, "the write was not buffered")
    time.sleep(1 if IS_CONTROL else 8)
    signal_processes(process_ids, signal.SIGCONT)
    require(cluster.wait_until_healthy(), "the volume is not healthy after SIGCONT")
    require(library.close(file) < 0 or IS_CONTROL, "shoal_close reported no loss")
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
