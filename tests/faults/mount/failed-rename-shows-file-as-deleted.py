"""An open file is renamed into a directory that another mount has removed. The rename must give ENOENT, and
/proc/PID/fd must keep the file's path.

With --destination the open file is the destination, and another mount removes the source after its lookup.
With --path-descriptor only O_PATH holds that destination.
With --control the renaming mount makes the removal before the rename.
"""
# Properties: seconds=8 variant=destination,path-descriptor
import contextlib
import os
import sys
import threading
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, run_test, write_file

RACE_DURATION_SECONDS = 4
USES_PATH_DESCRIPTOR = "--path-descriptor" in sys.argv


def check_descriptor_path(descriptor, expected_path):
    actual_path = os.readlink(f"/proc/self/fd/{descriptor}")
    return actual_path != expected_path and f"after a failed rename, /proc/self/fd shows {actual_path}"


def check_source(local, remote):
    write_file(local + "/file", b"")
    os.mkdir(local + "/archive")
    descriptor, archive = (os.open(local + name, os.O_RDONLY) for name in ("/file", "/archive"))
    os.rmdir(remote + "/archive")
    for _ in range(2):
        if (result := get_call_result(lambda: os.rename(local + "/file", "file", dst_dir_fd=archive))) != "ENOENT":
            return f"the rename gave {result}"
    if (result := get_call_result(os.fstat, archive)) != "success":
        return f"fstat of the removed directory gave {result}"
    return check_descriptor_path(descriptor, local + "/file")


def check_destination(local, remote):
    write_file(local + "/file", b"")
    deadline = time.monotonic() + RACE_DURATION_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(FileExistsError):
            os.mknod(remote + "/source")
        with contextlib.ExitStack() as cleanup:
            descriptor = os.open(local + "/file", os.O_PATH if USES_PATH_DESCRIPTOR else os.O_RDONLY)
            cleanup.callback(os.close, descriptor)
            removal = threading.Thread(target=get_call_result, args=(os.unlink, remote + "/source"))
            removal.start()
            if IS_CONTROL:
                removal.join()
            result = get_call_result(os.rename, local + "/source", local + "/file")
            removal.join()
            if result not in ("success", "ENOENT"):
                return f"the rename gave {result}"
            if result == "ENOENT" and (violation := check_descriptor_path(descriptor, local + "/file")):
                return violation
    return None


def check_failed_rename():
    cluster = LocalCluster(3)
    local = cluster.mount_volume()
    check_file = check_destination if "--destination" in sys.argv or USES_PATH_DESCRIPTOR else check_source
    return check_file(local, local if IS_CONTROL else cluster.mount_volume())


run_test(check_failed_rename)
