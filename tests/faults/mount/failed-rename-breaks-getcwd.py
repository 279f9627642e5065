"""A directory is renamed into one that another mount has removed. The failed rename must leave it in the tree.

With --control, the renaming mount removes the destination.
"""
# Properties: seconds=5
import os

from harness import IS_CONTROL, LocalCluster, get_call_result, require, run_command, run_test, wait_until


def check_failed_rename():
    cluster = LocalCluster(3)
    first, second = cluster.mount_volume(), cluster.mount_volume()
    for name in ("job", "archive", "container/scratch"):
        os.makedirs(f"{first}/{name}")
    run_command("mount", "-t", "tmpfs", "tmpfs", first + "/container/scratch")
    archive = os.open(first + "/archive", os.O_RDONLY)
    os.chdir(first + "/job")
    os.rmdir((first if IS_CONTROL else second) + "/archive")

    result = get_call_result(lambda: os.rename(first + "/job", "job", dst_dir_fd=archive))
    require(result == "ENOENT", f"the rename of the working directory gave {result}")
    if not wait_until(lambda: get_call_result(os.getcwd) == "success", 40):
        return f"40 s after the failed rename, getcwd gives {get_call_result(os.getcwd)}"

    result = get_call_result(lambda: os.rename(first + "/container", "container", dst_dir_fd=archive))
    require(result in ("ENOENT", "ESTALE"), f"the rename of a mount point's parent gave {result}")
    return not os.path.ismount(first + "/container/scratch") and "the failed rename has detached a mount"


run_test(check_failed_rename)
