"""The mount point is read-only, and only a file has a writable bind mount. A store to its mapping must succeed.

With --barrier the mount receives no SYNCFS. With --control the mount point stays writable.
"""
# Properties: seconds=5 timeout=170 needs=loop linux=6.18 variant=barrier
import sys

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file

OPTIONS = "sync_barrier" if "--barrier" in sys.argv else "rw"
PROGRAM = "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 3)[:] = b'new'"


def check_store():
    root, bind_path = LocalCluster(3).mount_volume(options=OPTIONS), TEST_DIRECTORY + "/file"
    for path in (root + "/file", bind_path):
        write_file(path, b"old")
    run_command("mount", "--bind", root + "/file", bind_path)
    if not IS_CONTROL:
        run_command("mount", "-o", "remount,bind,ro", root)
    result = run_command(sys.executable, "-c", PROGRAM, bind_path, check=False)
    return result.returncode and f"the program ended with returncode={result.returncode} (-7 is SIGBUS)"


run_test(check_store)
