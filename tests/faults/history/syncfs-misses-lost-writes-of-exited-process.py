"""On a volume that fills up, `writer && sync -f` must fail if written bytes were lost.

With --control, the writer is still running during `sync -f`.
"""
import subprocess
import sys
import time
from pathlib import Path

# Properties: seconds=20 timeout=150
from harness import IS_CONTROL, LocalCluster, log, run_test

# Like a program that writes to its standard output, it leaves the close to exit.
WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for _ in range(16):
    os.write(descriptor, b"x" * (1 << 20))
print("written", flush=True)
sys.stdin.read()
"""


def check_sync():
    cluster = LocalCluster(3, capacity="96MiB")
    mounts = [cluster.mount_volume() for _ in range(1)]
    time.sleep(3)
    for index in range(10):
        path = Path(mounts[0], f"output{index}")
        with subprocess.Popen(
            [sys.executable, "-c", WRITER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as writer:
            if not writer.stdout.readline():
                return 0  # A write reported the error.
            if not IS_CONTROL:
                writer.communicate()
            time.sleep(0.3)
            syncfs_status = subprocess.run(["sync", "-f", mounts[0]]).returncode
        stored_count = path.read_bytes().count(b"x") >> 20
        log(
            f"{path.name}: the writer exited with {writer.returncode}, `sync -f` with {syncfs_status};"
            f" {stored_count} of 16 MiB are stored"
        )
        if syncfs_status != 0 or stored_count < 16:
            return syncfs_status == 0
    raise RuntimeError("the volume is not full after 160 MiB")


run_test(check_sync)
