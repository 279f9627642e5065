"""Creates and maps a file on a mount that may not search the volume's root, calls syncfs after each store, and kills
the mount.

With --barrier the mount receives no SYNCFS. With --control the mount may search the root.
"""
import ctypes
import mmap
import os
import signal
import subprocess
import sys

# Properties: seconds=20 variant=barrier
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, run_command, run_test

OPTIONS = "sync_barrier" if "--barrier" in sys.argv else "rw"
STORE_COUNT = 5
MOUNT_COUNT = 3


def test_syncfs():
    cluster = LocalCluster(3)
    other = cluster.mount_volume("other")
    os.mkdir(other + "/project")
    os.chown(other, 1000, 1000)
    os.chmod(other, 0o755 if IS_CONTROL else 0o700)
    # As on a busy host, a scan of /proc has many descriptors to check.
    descriptors = [os.open("/dev/null", os.O_RDONLY) for _ in range(900)]
    prefix = ["setpriv", "--bounding-set", "-all,+sys_admin"]
    holders = [subprocess.Popen([*prefix, "sleep", "20"], pass_fds=descriptors) for _ in range(20)]
    for index in range(MOUNT_COUNT):
        root = cluster.mount_volume(f"root{index}", OPTIONS, prefix=prefix)
        os.mkdir(project := f"{TEST_DIRECTORY}/project{index}")
        run_command("mount", "--bind", root + "/project", project)
        if (child := os.fork()) == 0:
            file = os.open(f"{project}/file{index}", os.O_RDWR | os.O_CREAT, 0o644)
            os.ftruncate(file, 4096)
            mapping = mmap.mmap(file, 4096)
            for value in range(1, STORE_COUNT + 1):
                mapping[0] = value
                assert ctypes.CDLL(None).syncfs(file) == 0
            os.kill(cluster.get_mount(root).process.pid, signal.SIGKILL)
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
        run_command("umount", "-lc", project)
    for holder in holders:
        holder.kill()
    readers = [
        subprocess.Popen(["head", "-c1", f"{other}/project/file{index}"], stdout=subprocess.PIPE)
        for index in range(MOUNT_COUNT)
    ]
    values = [reader.communicate(timeout=60)[0][0] for reader in readers]
    return (
        set(values) != {STORE_COUNT}
        and f"syncfs succeeded after a store of {STORE_COUNT}, but the files have values={values}"
    )


run_test(test_syncfs)
