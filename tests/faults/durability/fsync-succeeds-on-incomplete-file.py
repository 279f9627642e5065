"""What fsync reports as saved must be readable, also in a file whose earlier writer's mount was killed.

A restarted job appends to its output, resumes a copy, or rewrites the whole file in place. Either it fails, or the file
opens afterwards. With --control, the killed mount has the option write_through.
"""
# Properties: seconds=40
import os
import subprocess
import sys

from harness import IS_CONTROL, MIB, TEST_DIRECTORY, Cluster, log, require_timing, run_test, write_file
from harness.buffering import find_readable_size

PROGRAM = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
for _ in range(2):
    os.write(descriptor, b"x" * 256 * 1024)
os.kill(int(sys.argv[2]), 9)
"""
JOBS = {
    "append": 'dd if="$0" of="$1" bs=1M oflag=append conv=notrunc,fsync status=none',
    "rewrite": 'dd if="$0" of="$1" bs=1M conv=notrunc,fsync status=none',
    "synchronous": 'dd if="$0" of="$1" bs=1M oflag=sync conv=notrunc status=none',
    "rsync": 'rsync --inplace --fsync "$0" "$1"',
    "resume": 'rsync --append --fsync "$0" "$1"',
}


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    root, violations = cluster.mount_volume(), []
    write_file(source_path := TEST_DIRECTORY + "/source", b"x" * 2 * MIB)
    for name in JOBS:
        mount = cluster.add_mount(options="write_through" if IS_CONTROL else None)
        subprocess.run([sys.executable, "-c", PROGRAM, f"{mount.path}/{name}", str(mount.process_id)], check=True)
    sizes = [find_readable_size(f"{root}/{name}") for name in JOBS]
    require_timing(IS_CONTROL or None in sizes, "no kill found an open tail")
    for name, job in JOBS.items():
        exit_code = subprocess.run(["sh", "-c", job, source_path, f"{root}/{name}"]).returncode
        size = find_readable_size(f"{root}/{name}")
        log(message := f"{name}: {exit_code=}, readable_size={size}, stat_size={os.path.getsize(f'{root}/{name}')}")
        if exit_code == 0 and size is None:
            violations.append(message)
    return violations


run_test(check_promise)
