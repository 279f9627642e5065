"""sendfile must end at the end of the file, although the threads that lower the kernel's sizes are slow.

The mount is paused until its watchdog has raised those sizes. With --control, the threads are not delayed.
"""
# Properties: seconds=30 timeout=300
import concurrent.futures
import os
import signal
import subprocess
import threading
import time

from harness import IS_CONTROL, LocalCluster, log, read_status_field, require_within, run_test, write_file

FILE_COUNT, FILE_SIZE = 16, 20_000
DELAY_MICROSECONDS = 1 if IS_CONTROL else 2_500_000


def check_sizes():
    mount = LocalCluster(3).add_mount()
    paths = [f"{mount.path}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"x" * FILE_SIZE)
    output, is_resumed = os.open("/dev/null", os.O_WRONLY), threading.Event()

    def collect_sizes(descriptor):
        """A READ can start between the watchdog's removal of the pages and its raise. Its reply lowers no size."""
        sizes, is_last_call = set(), False
        while not is_last_call:
            is_last_call = is_resumed.wait(0.005)
            sizes.add(os.sendfile(output, descriptor, 0, FILE_SIZE + 100))
        return sizes

    pool = concurrent.futures.ThreadPoolExecutor(FILE_COUNT)
    readers = [pool.submit(collect_sizes, os.open(path, os.O_RDONLY)) for path in paths]
    injection = f"--inject=statx:delay_enter={DELAY_MICROSECONDS}"
    tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", "--trace=statx", injection, f"-p{mount.process_id}"])
    require_within(lambda: read_status_field(mount.process_id, "TracerPid"), 60, "strace has attached")
    os.kill(mount.process_id, signal.SIGSTOP)
    time.sleep(4)
    is_resumed.set()
    os.kill(mount.process_id, signal.SIGCONT)
    concurrent.futures.wait(readers, 8)
    # After SIGTERM, strace waits for each thread to stop. One can be blocked by a thread that strace has not released.
    tracer.kill()
    log("sizes:", sizes := [reader.result(120) for reader in readers])
    return sizes != [{FILE_SIZE}] * FILE_COUNT and f"sendfile did not always copy FILE_SIZE={FILE_SIZE} bytes"


run_test(check_sizes)
