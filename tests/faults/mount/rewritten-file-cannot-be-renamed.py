"""After a lost buffered write, a mount must rename the file and its directory once the file is emptied.

Promise: docs/caching.md, "until an `fsync` has reported the loss or the file is truncated to 0 bytes".
Trigger: the job's next attempt runs on another mount, and rewrites the file.
With --control, it runs on the same one. An earlier truncation and another mount's append must not count.
With --directory, only the directory is renamed.
"""
# Properties: seconds=20 variant=directory
import os
import signal
import sys

from harness import (IS_CONTROL, Cluster, get_call_result, read_file, require, require_timing, run_test,
                     signal_processes, wait_until, write_file)


def rename_sources(path):
    sources = [os.path.dirname(path)] if "--directory" in sys.argv else [path, os.path.dirname(path)]
    return {get_call_result(os.rename, source, source + ".done") for source in sources}


def check_promise():
    cluster = Cluster("5s")
    cluster.create_volume(3)
    mount, other_root = cluster.add_mount(options="write_behind"), cluster.mount_volume()
    process_ids = [node.process.pid for node in cluster.list_nodes("server")]
    os.mkdir(mount.path + "/new")
    write_file(path := mount.path + "/new/output", b"former\n")
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, b"first\n")
    signal_processes(process_ids, signal.SIGSTOP)
    require_timing(get_call_result(os.write, descriptor, b"last\n") == "success", "the write was not buffered")
    require_timing(wait_until(lambda: "were not saved" in mount.read_log(), 60), "no write was lost")
    signal_processes(process_ids, signal.SIGCONT)
    require(cluster.wait_until_healthy(), "the volume is not healthy after SIGCONT")
    require(get_call_result(os.close, descriptor) != "success", "close did not report the loss")
    with open(other_root + "/new/output", "ab") as file:
        file.write(b"appended\n")
    if (results := rename_sources(path)) != {"EIO"}:
        return f"the renames of the incomplete file and its directory gave {results}"
    write_file(path if IS_CONTROL else other_root + "/new/output", b"complete\n")
    require(read_file(path) == b"complete\n", "the rewritten file has wrong content")
    results = rename_sources(path)
    return results != {"success"} and f"the renames of the complete file and its directory gave {results}"


run_test(check_promise)
