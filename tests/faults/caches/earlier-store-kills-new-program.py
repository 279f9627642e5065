"""A program is written through a shared mapping, and then started on another mount. Stores that precede the start
do not kill it.

Promise: "A store to a shared mapping is visible everywhere without `msync`", and content is coherent for
execution. `execve` may give ETXTBSY, as on one host, but only a change after the start may kill the program.

Trigger: the writer still has its mapping, with unsaved stores. With --control, it has called `msync`. With --large, the
program is padded to more than 1 MiB.
"""
# Properties: seconds=5 variant=large
import errno
import subprocess
import sys

from harness import IS_CONTROL, MIB, Cluster, read_file, require, run_test

MIN_SIZE = 5 * MIB + 1 if "--large" in sys.argv else 0

# A separate process, because the `close` in a child of the writer would save the stores.
WRITER = """
import mmap, os, sys
content = open("/bin/echo", "rb").read().ljust(int(sys.argv[3]), b"x")
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT, 0o755)
os.ftruncate(descriptor, len(content))
mapping = mmap.mmap(descriptor, 0)
mapping[:] = content
if sys.argv[2] == "True":
    mapping.flush()
print("stored", flush=True)
sys.stdin.read()
"""


def check_promise():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    runner, writer_path = cluster.add_mount(), cluster.mount_volume() + "/echo"
    command = [sys.executable, "-c", WRITER, writer_path, str(IS_CONTROL), str(MIN_SIZE)]
    writer = subprocess.Popen(command, stdin=-1, stdout=-1)
    require(writer.stdout.readline() == b"stored\n", "the writer failed")
    try:
        result = subprocess.run([runner.path + "/echo", "started"], stdout=subprocess.PIPE)
    except OSError as error:
        return error.errno != errno.ETXTBSY and f"execve gave {error.strerror}"
    expected_content = read_file("/bin/echo").ljust(MIN_SIZE, b"x")
    require(read_file(runner.path + "/echo") == expected_content, "the program has wrong content")
    if (result.returncode, result.stdout) != (0, b"started\n"):
        return f"the program exited with {result.returncode}; the mount logged {runner.read_log().splitlines()[-1]}"


run_test(check_promise)
