"""A mount is stopped just before it answers an open with O_APPEND, and another mount appends meanwhile.

The first append through the new descriptor must succeed at the end of the file. No process has a descriptor
during the pause, so the watchdog cannot take the inode's lock.
With --reader, the file is also open for reading, so the watchdog raises its size.
With --control the mount is not stopped.
"""
# Properties: seconds=10 timeout=170 variant=reader
import concurrent.futures
import os
import signal
import socket
import sys
import time

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    LocalCluster,
    compile_program,
    get_call_result,
    read_file,
    require_timing,
    require_within,
    run_test,
    write_file,
)

TRIGGER_PATH = f"{TEST_DIRECTORY}/stop-trigger"


def open_and_append(path):
    """Returns the result of the write, and the position after it."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    return get_call_result(os.write, descriptor, b"local "), os.lseek(descriptor, 0, os.SEEK_CUR)


def check_append():
    cluster = LocalCluster(3)
    library = compile_program("stop_before_open_reply.c", "-shared", "-fPIC")
    paused = cluster.add_mount(prefix=["env", f"LD_PRELOAD={library}", f"STOP_TRIGGER_PATH={TRIGGER_PATH}"])
    local_path, remote_path = paused.path + "/file", cluster.mount_volume() + "/file"
    remote = os.open(remote_path, os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    os.write(remote, b"first ")
    sockets = socket.socketpair()
    if "--reader" in sys.argv:
        with open(local_path, "rb") as reader:  # The unread message keeps the handle, as a close in progress does.
            socket.send_fds(sockets[0], [b"x"], [reader.fileno()])

    if IS_CONTROL:
        os.write(remote, b"remote ")
    else:
        write_file(TRIGGER_PATH, b"")
    local_append = concurrent.futures.ThreadPoolExecutor(1).submit(open_and_append, local_path)
    if not IS_CONTROL:
        require_within(lambda: local_append.done() or not os.path.exists(TRIGGER_PATH), 60, "the open has a reply")
        require_timing(not local_append.done(), "the mount has not replied with writev")
        require_within(lambda: b") T " in read_file(f"/proc/{paused.process_id}/stat"), 60, "the mount is stopped")
        os.write(remote, b"remote ")
        time.sleep(1)  # For the watchdog, which expires the size.
        os.kill(paused.process_id, signal.SIGCONT)

    result, position = local_append.result()
    if result != "success":
        return f"the append failed with {result}"
    content = read_file(remote_path)
    return (content, position) != (b"first remote local ", len(content)) and f"content={content} position={position}"


run_test(check_append)
