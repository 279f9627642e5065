"""After a loss of buffered writes, shoal_ftruncate fails for a size above 0, and succeeds for 0, as on a mount.

The file can then be renamed (docs/caching.md). A mount's append during a partition loses the writes.
"""
# Properties: seconds=20
import os

from harness import Cluster, Library, log, run_test
from harness.buffering import LibraryHost, lose_write, open_library_tail


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    root, host, client = cluster.mount_volume(options="allow_other"), LibraryHost(), cluster.connect_client()
    library = client.library
    file = client.open_file("/output", os.O_CREAT | os.O_WRONLY | Library.O_WRITE_BEHIND)
    open_library_tail(library, file)
    lose_write(host, root + "/output", library.write_range, file, b"last\n", 6)
    results = [library.ftruncate(file, 2), library.ftruncate(file, 0), client.rename("/output", "/result", 0)]
    log(description := f"shoal_ftruncate to 2 and 0 bytes, and shoal_rename gave {results}")
    return (results[0] == 0 or any(results[1:])) and description


run_test(check_promise)
