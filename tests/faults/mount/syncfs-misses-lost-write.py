"""syncfs and fsync succeed although acknowledged writes were lost, once the writer's descriptor is closed."""
# Properties: seconds=20 timeout=170
import ctypes
import errno
import os
import threading
import time

from harness import IS_CONTROL, LocalCluster, log, run_test

RECORD = b"r" * 100
libc = ctypes.CDLL(None, use_errno=True)


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other,write_behind")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def get_call_result(function, descriptor):
    return "success" if function(descriptor) == 0 else errno.errorcode[ctypes.get_errno()]


def run_writer(path, commands, replies):
    """Writes one record for each byte of `commands`. At its end, it exits without calling close."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o644)
    while os.read(commands, 1):
        os.write(replies, b"x" if os.write(descriptor, RECORD) == len(RECORD) else b"-")
    os._exit(0)


def check_promise(cluster):
    first, second = cluster.mounts
    root = os.open(first.path, os.O_RDONLY)  # Opened before the loss.
    command_reader, command_writer = os.pipe()
    reply_reader, reply_writer = os.pipe()
    writer_id = os.fork()
    if writer_id == 0:
        os.close(command_writer)
        run_writer(first.path + "/output", command_reader, reply_writer)

    def write_records(count):
        for _ in range(count):
            os.write(command_writer, b"x")
            assert os.read(reply_reader, 1) == b"x"

    write_records(5)
    first.start_partition()
    # These writes may wait for the end of the partition.
    late_writes = threading.Thread(target=write_records, args=[5])
    late_writes.start()
    late_writes.join(1)
    with open(second.path + "/output", "ab") as file:  # This loses the buffered writes.
        file.write(b"other")
    first.end_partition()
    late_writes.join()
    os.stat(first.path + "/output")  # Returns when the first mount has reconnected.
    # The control keeps the writer's descriptor open during syncfs.
    if not IS_CONTROL:
        os.close(command_writer)
        log("writer's exit status:", os.waitpid(writer_id, 0)[1])
        time.sleep(0.5)
    syncfs_result = get_call_result(libc.syncfs, root)
    fsync_result = get_call_result(libc.fsync, os.open(first.path + "/output", os.O_WRONLY))
    size = os.stat(second.path + "/output").st_size
    log(
        f"written: {10 * len(RECORD)} bytes, saved: {size}, syncfs: {syncfs_result}, "
        f"fsync of a new descriptor: {fsync_result}"
    )
    return size < 10 * len(RECORD) and syncfs_result == "success"


run_test(check_promise, start_cluster())
