"""A mount that cannot start a thread may delay or fail calls, but must not abort.

RLIMIT_AS leaves 4 MiB, which is less than a thread's stack. With --control, there is no limit.
"""
import re
import resource
import subprocess
import sys
import time

# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, run_test

# sendfile fills the page cache with any descriptor, so each later append needs a thread to remove the page.
READER = """
import os, sys, time
copy = os.memfd_create("copy")
print(sum(os.sendfile(copy, os.open(f"{sys.argv[1]}/{i}", os.O_RDONLY), 0, 9) for i in range(40)), flush=True)
time.sleep(30)
"""


def check_survival():
    cluster = BridgedCluster(3)
    first, second = cluster.mount_volume(), cluster.mount_volume()
    append_to_files = lambda: subprocess.run(f"for i in $(seq 0 39); do echo x >> {second}/$i & done; wait", shell=True)
    append_to_files()
    reader_process = subprocess.Popen([sys.executable, "-c", READER, first], stdout=subprocess.PIPE)
    assert reader_process.stdout.readline() == b"80\n", "sendfile did not read 2 bytes from each of 40 files"
    mount = cluster.mounts[0].process
    size = int(re.search(r"VmSize:\s*(\d+)", open(f"/proc/{mount.pid}/status").read())[1]) << 10
    if not IS_CONTROL:
        resource.prlimit(mount.pid, resource.RLIMIT_AS, (size + (4 << 20), resource.RLIM_INFINITY))
    for _ in range(3):
        append_to_files()
    time.sleep(2)
    log("the mount's exit status:", mount.poll(), cluster.mounts[0].read_log().splitlines()[1:])
    return mount.poll() is not None


run_test(check_survival)
