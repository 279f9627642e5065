"""sendfile must not report the end of a file at a size that another client has already seen exceeded.

The reader's mount is stopped during an append, as a busy one is for a shorter time. With --control, the append returns
before the sendfile.
"""
# Properties: seconds=5 timeout=120
import os
import signal
import threading

from harness import IS_CONTROL, LocalCluster, require_within, run_test, start_thread, write_file


def check_sendfile():
    cluster = LocalCluster(3)
    mount, writer_root, observer = cluster.add_mount(), cluster.mount_volume(), cluster.connect_client()
    write_file(writer_root + "/file", b"a")
    writer = os.open(writer_root + "/file", os.O_WRONLY | os.O_APPEND)
    reader, (_, pipe_writer) = os.open(mount.path + "/file", os.O_RDONLY), os.pipe()
    if IS_CONTROL:
        os.write(writer, b"b")
    else:
        os.kill(mount.process_id, signal.SIGSTOP)
        start_thread(os.write, writer, b"b")
    require_within(lambda: observer.read_file("/file") == b"ab", 60, "the commit of the append")
    resumption = threading.Timer(1, os.kill, (mount.process_id, signal.SIGCONT))
    resumption.start()
    count = os.sendfile(pipe_writer, reader, 1, 1)
    resumption.join()
    return count != 1 and f"sendfile returned {count} at the old size"


run_test(check_sendfile)
