"""A file is closed on one mount, and another overwrites it with shorter content. Its next use must succeed.

Both mounts are root's, with default options. COMMANDS lists the uses, which are all in a subdirectory.
Trigger: a call holds the lock of the first mount's root, because it waits for a dead third host.
With --control, the root is idle.
With --busy there is no fault: CREATOR_COUNT threads create directories in that root. That load is too high for CI.
"""
# Properties: seconds=20
import concurrent.futures
import os
import shutil
import subprocess
import sys
import threading
import time

from slow_root_call import start_slow_removal

from harness import IS_CONTROL, LocalCluster, log, make_user_directory, run_test, start_thread, write_file

LOCKER = """
import fcntl, os, sys
fcntl.lockf(os.open("table", os.O_RDWR), fcntl.LOCK_EX, 1, 0, os.SEEK_END)
other = os.open(sys.argv[1] + "/table", os.O_RDWR)
try:
    fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0, os.SEEK_END)
except BlockingIOError:
    sys.exit(0)
sys.exit("both mounts hold an exclusive lock on the byte at SEEK_END")
"""
MAPPER = "import mmap, os; mmap.mmap(os.open('mapped', os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]"
COMMANDS = {
    "append": "/bin/echo record >> log",
    "copy": "cp input copy",
    "start": "./program",
    "map": f'{sys.executable} -c "$2"',
    "lock": f'{sys.executable} -c "$1" "$0"',
}
FILE_NAMES = "log", "input", "mapped", "table"
CREATOR_COUNT = 1000


def start_creators(root, is_stopped):
    def create_directories(creator_index):
        for index in range(100):
            if not is_stopped.is_set():
                os.mkdir(f"{root}/job{creator_index}.{index}")

    for creator_index in range(0 if IS_CONTROL else CREATOR_COUNT):
        start_thread(create_directories, creator_index)
    time.sleep(1)


def check_promise():
    cluster = LocalCluster(3)
    first, second, _ = (make_user_directory(cluster.mount_volume(name)) for name in ("first", "second", "third"))
    for name in FILE_NAMES:
        write_file(f"{first}/{name}", b"old record\n" * 1000)
    shutil.copy("/bin/ls", first + "/program")
    os.chdir(first)
    time.sleep(1)
    for name in FILE_NAMES:
        write_file(f"{second}/{name}", b"new\n")
    shutil.copy("/bin/true", second + "/program")

    is_stopped = threading.Event()
    if "--busy" in sys.argv:
        start_creators(os.path.dirname(first), is_stopped)
    else:
        start_slow_removal(cluster, first)

    def run_use(name):
        command = ["sh", "-c", "exec " + COMMANDS[name], second, LOCKER, MAPPER]
        result = subprocess.run(command, stderr=subprocess.PIPE, text=True)
        log(description := f"{name}: exit_code={result.returncode} {result.stderr.strip()}")
        return result.returncode != 0 and description

    errors = [error for error in concurrent.futures.ThreadPoolExecutor().map(run_use, COMMANDS) if error]
    is_stopped.set()
    return errors


run_test(check_promise)
