"""A mount is partitioned during a write under a lock. The lock expires, and another client locks, writes and syncs.
The partition ends for small packets first, and the mount's process locks the file again.

With --control, it does not lock again.
"""
import errno
import fcntl
import os
import threading
import time

# Properties: seconds=40
from harness import IS_CONTROL, Cluster, log, require, run_test, set_drop_rules

SIZE = 200_000


def try_call(description, function, *arguments):
    try:
        function(*arguments)
        log(description, "succeeded")
        return True
    except OSError as error:
        log(description, "failed with", errno.errorcode[error.errno])


def lock_again(descriptor):
    try_call("the unlock", fcntl.flock, descriptor, fcntl.LOCK_UN)
    try_call("the second lock", fcntl.flock, descriptor, fcntl.LOCK_SH)


def check_promise():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(3)
    other = cluster.connect_client()
    require(other.publish_file("/file", b"0" * 2 * SIZE) == 0, "shoal_publish failed")
    mount = cluster.add_mount(options="allow_other")
    mount_point = mount.path
    threading.Timer(150, mount.process.kill).start()  # Ends any call that hangs.
    descriptor = os.open(mount_point + "/file", os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    time.sleep(1)

    set_drop_rules(f"meta skgid {mount.group_id} meta length > 3000")
    writer = threading.Thread(
        target=try_call, args=("the write under the first lock", os.pwrite, descriptor, b"A" * SIZE, 0)
    )
    writer.start()
    time.sleep(0.5)
    set_drop_rules(f"meta skgid {mount.group_id}")
    file = other.open_file("/file", os.O_RDWR)
    require(other.library.lock_file(file, fcntl.F_WRLCK, 40000) == 0, "the lock did not expire")
    require(other.library.pwrite(file, b"B" * SIZE, SIZE, 0) == SIZE, "shoal_pwrite failed")
    require(other.library.fsync(file) == 0, "shoal_fsync failed")
    require(other.library.lock_file(file, fcntl.F_RDLCK, 5000) == 0, "the conversion to a shared lock failed")
    log("the other client has synced its write, and holds a shared lock")

    set_drop_rules(f"meta skgid {mount.group_id} meta length > 3000")
    if not IS_CONTROL:
        threading.Thread(target=lock_again, args=(descriptor,)).start()
    time.sleep(15)
    set_drop_rules()
    writer.join(70)
    content = other.read_file("/file")
    require(not isinstance(content, int), "the read failed")
    if content[:SIZE] != b"B" * SIZE:
        return "the write under the expired lock replaced the next holder's synced data"


run_test(check_promise)
