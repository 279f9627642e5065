"""The mount point is read-only, and one of its directories has a writable bind mount, in which SQLite uses WAL mode.

With --barrier the mount receives no SYNCFS. With --control the mount point stays writable.
"""
import os
import sys

# Properties: seconds=10 variant=barrier
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, run_command, run_test

OPTIONS = "sync_barrier" if "--barrier" in sys.argv else "rw"
PROGRAM = """import sqlite3, sys
database = sqlite3.connect(sys.argv[1])
database.execute("pragma journal_mode=wal")
database.execute("create table samples(name)")"""


def test_bind_mount():
    root = LocalCluster(3).mount_volume("mount", OPTIONS)
    scratch = TEST_DIRECTORY + "/scratch"
    os.mkdir(root + "/scratch")
    os.mkdir(scratch)
    run_command("mount", "--bind", root + "/scratch", scratch)
    if not IS_CONTROL:
        run_command("mount", "-o", "remount,bind,ro", root)
    result = run_command(sys.executable, "-c", PROGRAM, scratch + "/database", check=False)
    run_command("umount", "-l", scratch)
    print(result.stderr + read_file(root + ".log").decode(), end="")
    return result.returncode and f"SQLite ended with returncode={result.returncode} (-7 is SIGBUS)"


run_test(test_bind_mount)
