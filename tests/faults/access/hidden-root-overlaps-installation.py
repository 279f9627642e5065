"""Another mount takes a file from uid 0, whose callers are outside the mount's PID namespace. Without capabilities,
fchmod must fail while an fstat waits for the kernel to apply the new owner. With them, open and futimens must succeed.

With --control the callers share that namespace.
"""
# Properties: seconds=15
import concurrent.futures
import os
import stat
import sys

from harness import IS_CONTROL, DirectoryLock, LocalCluster, get_call_result, run_command, run_test

OLD_MODE, NEW_MODE = 0o600, 0o777


def check_former_owner():
    cluster = LocalCluster(3, mount_options="allow_other")
    remote, local = cluster.mount_volume(), cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"])
    for create_inode in (os.mknod, os.mkdir):
        name = "/" + create_inode.__name__
        create_inode(local + name)
        os.chown(remote + name, 1000, 1000)
        if (result := get_call_result(os.utime, os.open(local + name, os.O_RDONLY), (1, 1))) != "success":
            return f"futimens of {name} gave {result}"

    os.mknod(remote + "/file", OLD_MODE)
    descriptor = os.open(local + "/file", os.O_RDONLY)
    lock = DirectoryLock(cluster, local)
    lock.acquire()
    os.chown(remote + "/file", 1000, 1000)
    concurrent.futures.wait([concurrent.futures.ThreadPoolExecutor().submit(os.fstat, descriptor)], 2)
    script = f"import os; os.fchmod({descriptor}, {NEW_MODE})"
    command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", script]
    run_command(*command, check=False, pass_fds=[descriptor])
    lock.release()
    mode = stat.S_IMODE(os.stat(remote + "/file").st_mode)
    return mode != OLD_MODE and f"the former owner has set the mode {mode:o}"


run_test(check_former_owner)
