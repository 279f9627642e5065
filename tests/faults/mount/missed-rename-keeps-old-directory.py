"""The leader fails, and another mount then renames this mount's working directory. getcwd must give the new path.

With --inotify, this mount then creates a name in that directory which equals the directory's, and inotify must report
it. With --control, the leader does not fail.
"""
# Properties: seconds=5 variant=inotify
import ctypes
import os
import select
import sys

from harness import IS_CONTROL, Cluster, get_call_result, require, run_test

IN_CREATE = 0x100


def check_rename():
    cluster = Cluster("120s")
    cluster.create_volume(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    leader = cluster[cluster.get_leader()]
    os.makedirs(local + "/old/job")
    os.chdir(local + "/old/job")
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    require(libc.inotify_add_watch(events, b".", IN_CREATE) >= 0, "inotify_add_watch failed")
    if not IS_CONTROL:
        leader.stop()
    os.rename(remote + "/old/job", remote + "/job")
    if "--inotify" in sys.argv:
        is_created = get_call_result(os.mkdir, local + "/job/job") == "success"
        return is_created and not select.select([events], [], [], 2)[0] and "mkdir gave no inotify event"
    try:
        return (path := os.getcwd()) != local + "/job" and f"after the rename, getcwd gave {path}"
    except OSError as error:
        return f"after the rename, getcwd gave {error}"


run_test(check_rename)
