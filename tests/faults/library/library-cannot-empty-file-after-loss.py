"""After a loss of buffered writes, shoal_ftruncate fails for a size above 0, and succeeds for 0, as on a mount.

The file can then be renamed (docs/caching.md). An outage beyond request_timeout loses the writes.
"""
# Properties: seconds=20
import os
import signal
import time

from harness import Cluster, Library, log, require, require_timing, run_test, signal_processes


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
    time.sleep(8)
    signal_processes(process_ids, signal.SIGCONT)
    require(cluster.wait_until_healthy(), "the volume is not healthy after SIGCONT")
    results = [library.ftruncate(file, 2), library.ftruncate(file, 0), client.rename("/output", "/result", 0)]
    log(description := f"shoal_ftruncate to 2 and 0 bytes, and shoal_rename gave {results}")
    return (results[0] == 0 or any(results[1:])) and description


run_test(check_promise)
