"""A mount is killed after it has synced its store to a shared mapping. Another mount's mapping must stay usable.

With --control, the mount is not killed.
"""
# Properties: seconds=20 timeout=170
import mmap
import os
import signal

from harness import IS_CONTROL, LocalCluster, require, run_test, write_file


def check_survivor():
    cluster = LocalCluster(3)
    mounts = [cluster.add_mount() for _ in range(2)]
    write_file(mounts[0].path + "/file", bytes(4096))
    faulty, survivor = (mmap.mmap(os.open(mount.path + "/file", os.O_RDWR), 0) for mount in mounts)
    require(survivor[0] == 0, "the new file is not zero")
    faulty[0] = 1
    faulty.flush()
    if not IS_CONTROL:
        os.kill(mounts[0].process_id, signal.SIGKILL)
    if (process_id := os.fork()) == 0:
        os._exit(0 if survivor[0] == 1 else 1)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    return exit_code and ("the load raised SIGBUS" if exit_code == -signal.SIGBUS else f"exit_code={exit_code}")


run_test(check_survivor)
