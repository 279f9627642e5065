"""Copies a file that a process has sized with ftruncate and filled through a shared mapping.

The writer is idle during each copy. With --control it calls msync first.
"""
import os
import subprocess
import sys
import time

# Properties: seconds=20
from harness import IS_CONTROL, MIB, SHOAL, TEST_DIRECTORY, LocalCluster, log, read_file, run_command, run_test

FILE_SIZE = 4 * MIB
WRITER = """
import mmap, os, sys
size = int(sys.argv[2])
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, size)
mapping = mmap.mmap(descriptor, size)
mapping[:] = b"x" * size
if sys.argv[3] == "True":
    mapping.flush()
print(flush=True)
sys.stdin.readline()
"""


def test_copy():
    cluster = LocalCluster(3)
    first, second = cluster.mount_volume("first"), cluster.mount_volume("second")
    commands = {
        "shoal cp": f"{SHOAL} cp --config {cluster.client_config} shoal:/$NAME $COPY",
        "cp on another mount": f"cp {second}/$NAME $COPY",
        "cp on the writer's mount": f"cp {first}/$NAME $COPY",
        "tar -S on another mount": f"tar -C {second} -Scf $COPY.tar $NAME && tar -C {TEST_DIRECTORY} -xf $COPY.tar",
    }
    failures = []
    for index, (label, command) in enumerate(commands.items()):
        name = f"file-{index}"
        copy_path = f"{TEST_DIRECTORY}/{name}"
        writer = subprocess.Popen(
            [sys.executable, "-c", WRITER, f"{first}/{name}", str(FILE_SIZE), str(IS_CONTROL)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        try:
            writer.stdout.readline()
            time.sleep(1)
            result = run_command("sh", "-c", command, check=False, env={**os.environ, "NAME": name, "COPY": copy_path})
            source_count = read_file(f"{second}/{name}").count(b"x")
        finally:
            writer.communicate(b"\n", timeout=60)
        assert source_count == FILE_SIZE, f"read returns {source_count} stored bytes"
        copy_count = read_file(copy_path).count(b"x") if result.returncode == 0 else None
        log(f"{label}: exit_code={result.returncode}, the copy has {copy_count} of {FILE_SIZE} stored bytes")
        if copy_count not in (None, FILE_SIZE):
            failures.append(label)
    return failures and "exit code 0, but zeros instead of the data: " + ", ".join(failures)


run_test(test_copy)
