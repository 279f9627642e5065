"""Another mount changes the modes of two open directories, on a mount whose root has no path. A caller outside the
mount's PID namespace must regain the one in which it has lost no right, and must not search the other.

With --locked the root has a path. The caller changes a file's times first, and calls fsetxattr, which holds the file's
lock during its permission check. With --control the caller shares the mount's PID namespace.
"""
# Properties: seconds=15 timeout=200 variant=locked
import os
import sys

from harness import IS_CONTROL, LocalCluster, get_call_result, run_command, run_test, wait_until, write_file

IS_LOCKED = "--locked" in sys.argv
USER_ID = 1000
OLD_MODE, PERMITTING_MODE, REVOKING_MODE = (0o644, 0o600, 0o444) if IS_LOCKED else (0o755, 0o775, 0o700)


def use_descriptor(descriptor):
    os.seteuid(USER_ID)
    if IS_LOCKED:
        result = get_call_result(os.setxattr, descriptor, "user.name", b"value")
    else:
        result = get_call_result(lambda: os.stat("file", dir_fd=descriptor))
    os.seteuid(0)
    return result


def check_calls():
    cluster = LocalCluster(3, mount_options="allow_other")
    remote, local = cluster.mount_volume(), cluster.mount_volume(prefix=[] if IS_CONTROL else ["unshare", "-p", "-f"])
    paths, descriptors = {}, {}
    for mode in (REVOKING_MODE, PERMITTING_MODE):
        write_file(f"{remote}/{mode:o}/file", b"")
        os.chown(f"{remote}/{mode:o}/file", USER_ID, USER_ID)
        paths[mode] = f"/{mode:o}/file" if IS_LOCKED else f"/{mode:o}"
        os.chmod(remote + paths[mode], OLD_MODE)
        descriptors[mode] = os.open(local + paths[mode], os.O_RDONLY)
        if IS_LOCKED:
            os.utime(descriptors[mode])
    if not IS_LOCKED:
        run_command("umount", "-l", local)
    for mode, path in paths.items():
        os.chmod(remote + path, mode)

    def is_permitted(mode, timeout):
        if IS_LOCKED:
            return use_descriptor(descriptors[mode]) == "success"
        return wait_until(lambda: use_descriptor(descriptors[mode]) == "success", timeout)

    if is_permitted(REVOKING_MODE, timeout=4):
        return f"the call succeeded with mode={REVOKING_MODE:o}"
    return not is_permitted(PERMITTING_MODE, timeout=30) and f"the call failed with mode={PERMITTING_MODE:o}"


run_test(check_calls)
