"""A library client renames a directory and exits at once. The buffered writes to the file below it must be saved.

With --control, the client calls shoal_fsync before the rename.
"""
# Properties: seconds=25
import multiprocessing
import os
import signal
import threading
import time

from harness import (
    IS_CONTROL,
    Client,
    Cluster,
    Library,
    log,
    make_directory_on_set,
    require,
    run_test,
    signal_processes,
)
from harness.buffering import open_library_tail

OUTAGE_SECONDS = 3


def publish_directory(config, directory, path, process_ids):
    client = Client(config, raises_errors=True)
    file = client.open_file(path, os.O_WRONLY | Library.O_WRITE_BEHIND)
    open_library_tail(client.library, file, b"aaa")
    signal_processes(process_ids, signal.SIGSTOP)
    threading.Timer(OUTAGE_SECONDS, signal_processes, (process_ids, signal.SIGCONT)).start()
    # The stopped servers receive the first of these writes, and the second waits in the client for that commit.
    client.library.write_range(file, b"b", 3)
    time.sleep(0.2)
    client.library.write_range(file, b"c", 4)
    if IS_CONTROL:
        client.library.fsync(file)
    client.rename(directory, "/published", 0)
    os._exit(0)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client = cluster.connect_client()
    root_set_id = cluster.locate_path("/")["inode"]["set_id"]
    directory = make_directory_on_set(cluster, client, "job", root_set_id)
    # A renamed file keeps the set of its inode.
    source = make_directory_on_set(cluster, client, "source", 3 - root_set_id) + "/output"
    require(client.publish_file(source) == 0 and client.rename(source, directory + "/output", 0) == 0, "setup failed")
    set_id = cluster.locate_path(directory + "/output")["inode"]["set_id"]
    require(set_id != root_set_id, "the file is on the set of its directory")
    process_ids = [cluster[name].process.pid for name in cluster.list_members(set_id)]
    time.sleep(2)  # Writes are not buffered for 1 s after another client has used the file.
    arguments = (cluster.client_config, directory, directory + "/output", process_ids)
    writer = multiprocessing.Process(target=publish_directory, args=arguments)
    writer.start()
    writer.join()
    signal_processes(process_ids, signal.SIGCONT)
    require(writer.exitcode == 0, f"the writer exited with {writer.exitcode}")
    content = client.read_file("/published/output")
    log(description := f"after the rename of its directory, the file has {content}")
    return content != b"aaabc" and description


run_test(check_promise)
