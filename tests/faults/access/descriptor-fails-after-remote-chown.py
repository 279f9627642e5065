"""Another mount gives an open file to a user, who then calls fchmod.

With --unmounted the descriptor is that of a directory, the mount's root has no path, and a process outside the mount's
PID namespace looks up a name in it. With --control the chown uses the descriptor.
"""
# Properties: seconds=5 variant=unmounted
import os
import sys

from harness import IS_CONTROL, LocalCluster, get_call_result, run_command, run_test, write_file

IS_UNMOUNTED = "--unmounted" in sys.argv


def test_descriptor():
    cluster = LocalCluster(3, mount_options="allow_other")
    remote = cluster.mount_volume("remote")
    local = cluster.mount_volume("local", prefix=["unshare", "-p", "-f"] if IS_UNMOUNTED else [])
    write_file(remote + "/directory/file", b"")
    name = "/directory" if IS_UNMOUNTED else "/directory/file"
    descriptor = os.open(local + name, os.O_RDONLY)
    if IS_UNMOUNTED:
        run_command("umount", "-l", local)
    os.chown(descriptor if IS_CONTROL else remote + name, 1000, 1000)
    os.seteuid(1000)
    if IS_UNMOUNTED:
        result = get_call_result(lambda: os.stat("file", dir_fd=descriptor))
    else:
        result = get_call_result(os.fchmod, descriptor, 0o600)
    os.seteuid(0)
    return result != "success" and f"the new owner's call gave {result}"


run_test(test_descriptor)
