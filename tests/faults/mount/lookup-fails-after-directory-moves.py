"""A path crosses two directories that another mount has moved, while the kernel has their old parents locked.

With --bind-mount a mount point is below the second directory. With --control nothing is locked.
"""
# Properties: seconds=30 timeout=200 variant=bind-mount
import concurrent.futures
import os
import sys

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    DirectoryLock,
    LocalCluster,
    read_file,
    run_command,
    run_test,
    write_file,
)

HAS_BIND_MOUNT = "--bind-mount" in sys.argv


def test_lookups():
    cluster = LocalCluster(3)
    remote, local = (cluster.mount_volume(name) for name in ("remote", "local"))
    for name in ("first/outer", "second/inner/output", "new", "last"):
        os.makedirs(f"{remote}/{name}")
    content_directory = TEST_DIRECTORY + "/source" if HAS_BIND_MOUNT else remote + "/second/inner/output"
    for name in ("file", "old-name"):
        write_file(f"{content_directory}/{name}", b"content")
    if HAS_BIND_MOUNT:
        run_command("mount", "--bind", content_directory, local + "/second/inner/output")
    descriptors = [os.open(f"{local}/{name}", os.O_PATH) for name in ("first/outer", "second/inner")]
    locks = [] if IS_CONTROL else [DirectoryLock(cluster, f"{local}/{name}") for name in ("first", "second")]
    for lock in locks:
        lock.acquire()
    os.rename(remote + "/first/outer", remote + "/new/outer")
    inner = local + "/new/outer/inner"
    output = inner + "/output"
    executor = concurrent.futures.ThreadPoolExecutor(16)
    # This call is blocked at the first directory when the second one moves, so it gets a temporary node.
    early_open = None if IS_CONTROL or HAS_BIND_MOUNT else executor.submit(os.open, inner, os.O_DIRECTORY)
    if early_open:
        concurrent.futures.wait([early_open], 1)
    os.rename(remote + "/second/inner", remote + "/new/outer/inner")
    calls = {
        "stat": executor.submit(os.stat, output + "/file"),
        "read": executor.submit(read_file, output + "/file"),
        "create": executor.submit(os.open, output + "/created", os.O_CREAT | os.O_WRONLY),
        "mkdir": executor.submit(os.mkdir, output + "/directory"),
        "utime": executor.submit(os.utime, output + "/file"),
        "rename": executor.submit(os.rename, output + "/old-name", output + "/new-name"),
        "opendir": early_open or executor.submit(os.open, inner, os.O_DIRECTORY),
        "chdir": executor.submit(os.chdir, inner),
        "relative create": executor.submit(os.open, "../created", os.O_CREAT | os.O_WRONLY, dir_fd=descriptors[1]),
    }
    for lock, duration in zip(locks, (2, 18)):
        concurrent.futures.wait(calls.values(), duration)
        lock.release()
    if errors := [f"{name} gave: {call.exception().strerror}" for name, call in calls.items() if call.exception()]:
        return errors
    os.chdir(".")  # It waits for the moves that the other calls have started.
    if calls["read"].result() != b"content" or os.getcwd() != inner:
        return f"read gave {calls['read'].result()}, and getcwd {os.getcwd()}"
    if (names := sorted(os.listdir(output))) != ["created", "directory", "file", "new-name"]:
        return f"the directory has {names}"
    if not os.path.exists(remote + "/new/outer/created"):
        return "the relative create used the old parent"
    os.rename(remote + "/new/outer/inner", remote + "/last/inner")
    for descriptor in (calls["opendir"].result(), None):
        if not os.path.samestat(os.stat("..", dir_fd=descriptor), os.stat(local + "/last")):
            return f"after a further rename, .. from dir_fd={descriptor} is not the new parent"
    return os.getcwd() != local + "/last/inner" and f"after a further rename, getcwd gave {os.getcwd()}"


run_test(test_lookups)
