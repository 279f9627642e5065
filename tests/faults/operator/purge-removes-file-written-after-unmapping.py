"""Files have shared writable mappings when `shoal find --delete` matches them. While the command is suspended, their
job unmaps them, appends to them and calls fsync. The command must spare them. With --control, they are not mapped.
"""
# Properties: seconds=40
import mmap
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, log, require, require_timing, run_shoal, run_test
from harness import write_file

FILE_COUNT = 2000


def check_promise():
    cluster = LocalCluster(3)
    directory = cluster.mount_volume() + "/scratch"
    for index in range(FILE_COUNT):
        write_file(f"{TEST_DIRECTORY}/template/{index}.tmp", b"old")
    run_shoal("cp", TEST_DIRECTORY + "/template", directory)
    paths = [f"{directory}/{index}.tmp" for index in range(0, FILE_COUNT, 40)]
    mappings = []
    for path in [] if IS_CONTROL else paths:
        with open(path, "r+b") as file:
            mappings.append(mmap.mmap(file.fileno(), 0))
        require(mappings[-1][:] == b"old", f"{path} has wrong content")

    with subprocess.Popen([SHOAL, "find", directory, "--name", "*.tmp", "--delete"], stdout=subprocess.PIPE) as purge:
        require(purge.stdout.readline(), "the purge has removed nothing")
        purge.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, purge.pid, os.WSTOPPED)
        for mapping in mappings:
            mapping.close()
        written_paths = [path for path in paths if os.path.exists(path)]
        for path in written_paths:
            with open(path, "ab", buffering=0) as file:
                file.write(b"result")
                os.fsync(file.fileno())
        time.sleep(5)
        purge.send_signal(signal.SIGCONT)
        purge.stdout.read()
    require_timing(written_paths, "the purge had ended before the writes")
    lost_count = sum(not os.path.exists(path) for path in written_paths)
    log(f"returncode={purge.returncode} written_count={len(written_paths)} {lost_count=}")
    if lost_count:
        return f"the purge removed {lost_count} of {len(written_paths)} files that were written after they matched"


run_test(check_promise)
