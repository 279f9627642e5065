"""A mount extends a file with fallocate and appends with RWF_APPEND, just after another mount has appended further.

Both calls overtake the thread that raises the kernel's size to the end of the other mount's record.
With --pwrite, a write beyond the kernel's size replaces fallocate. With --control there is no extension.
"""
# Properties: seconds=5 timeout=170 variant=pwrite
import concurrent.futures
import fcntl
import os
import sys
import threading

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    LocalCluster,
    compile_program,
    get_call_result,
    read_file,
    require_within,
    run_test,
)

REMOTE_RECORD = b"r" * 200
LOCAL_RECORD = b"local"


def check_append():
    cluster = LocalCluster(3)
    raise_lock = open(f"{TEST_DIRECTORY}/raise.lock", "wb")
    prefix = [
        "env",
        f"LD_PRELOAD={compile_program('block_size_raises.c', '-shared', '-fPIC')}",
        f"RAISE_LOCK_PATH={raise_lock.name}",
    ]
    local_path, remote_path = cluster.mount_volume(prefix=prefix) + "/file", cluster.mount_volume() + "/file"
    remote = os.open(remote_path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    extender = os.open(local_path, os.O_WRONLY)
    appender = os.open(local_path, os.O_WRONLY)

    fcntl.flock(raise_lock, fcntl.LOCK_EX)
    remote_append = concurrent.futures.ThreadPoolExecutor().submit(os.write, remote, REMOTE_RECORD)
    require_within(lambda: read_file(raise_lock.name), 60, "the raise of the size is blocked")
    threading.Timer(0.5, fcntl.flock, (raise_lock, fcntl.LOCK_UN)).start()
    if "--pwrite" in sys.argv:
        os.pwrite(extender, REMOTE_RECORD[50:100], 50)
    elif not IS_CONTROL:
        os.posix_fallocate(extender, 0, 100)
    result = get_call_result(os.pwritev, appender, [LOCAL_RECORD], 0, os.RWF_APPEND)
    remote_append.result()
    if result != "success":
        return f"the append failed with {result}"
    content = read_file(remote_path)
    return content != REMOTE_RECORD + LOCAL_RECORD and f"a confirmed record is overwritten: content={content}"


run_test(check_append)
