"""Content that was reported as saved must stay readable when its creator's mount dies in a later burst.

The report comes from syncfs, from a write with RWF_DSYNC, or from another mount's own write and fsync
in a preallocated file. With --remote-fsync, it comes from the fsync of another mount that has written nothing.
With --control, the creator also calls fsync.
"""
# Properties: seconds=40 variant=remote-fsync
import subprocess
import sys

from harness import IS_CONTROL, Cluster, log, run_test
from harness.buffering import find_readable_size

PROGRAM = """
import ctypes, os, sys, time
name, root, other_root, mount_id, is_control = sys.argv[1:]
block = b"x" * 256 * 1024
descriptor = os.open(f"{root}/{name}", os.O_WRONLY | os.O_CREAT)
os.write(descriptor, block)
if name == "syncfs":
    assert ctypes.CDLL(None).syncfs(descriptor) == 0
elif name == "rwf-dsync":
    os.pwritev(descriptor, [block], -1, os.RWF_DSYNC)
else:
    other = os.open(f"{other_root}/{name}", os.O_WRONLY)
    if name == "remote-write":
        os.ftruncate(descriptor, 2 * len(block))
        os.lseek(descriptor, 0, os.SEEK_END)
        os.pwrite(other, block, len(block))
    os.fsync(other)
    os.close(other)
if is_control == "True":
    os.fsync(descriptor)
time.sleep(15)
for _ in range(3):
    os.write(descriptor, block)
os.kill(int(mount_id), 9)
"""
NAMES = ["remote-fsync"] if "--remote-fsync" in sys.argv else ["syncfs", "rwf-dsync", "remote-write"]


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    root, jobs = cluster.mount_volume(), []
    for name in NAMES:
        mount = cluster.add_mount()
        arguments = name, mount.path, root, str(mount.process_id), str(IS_CONTROL)
        jobs.append(subprocess.Popen([sys.executable, "-c", PROGRAM, *arguments]))
    log(exit_codes := [job.wait(90) for job in jobs])
    assert not any(exit_codes)
    return [f"{name}: the file does not open" for name in NAMES if find_readable_size(f"{root}/{name}") is None]


run_test(check_promise)
