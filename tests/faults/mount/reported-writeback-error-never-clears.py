"""After one lost store, every later writer's close fails, although its data is saved.

With --control, the mount is not paused, so no store is lost.
"""
import mmap
import os
import signal

# Properties: seconds=20 timeout=120
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, get_call_result, log, read_file, require
from harness import run_command, run_test, write_file


def check_later_writes():
    cluster = LocalCluster(3)
    first, second = cluster.add_mount(), cluster.add_mount()
    path, source_path = first.path + "/file", TEST_DIRECTORY + "/source"
    write_file(path, b"old")
    write_file(source_path, b"new")
    descriptor = os.open(path, os.O_RDWR)
    with mmap.mmap(descriptor, 3) as mapping:
        mapping[:] = b"abc"
        if not IS_CONTROL:
            first.process.send_signal(signal.SIGSTOP)
        read_file(second.path + "/file")
        first.process.send_signal(signal.SIGCONT)
    log("the first writer's close:", get_call_result(os.close, descriptor))

    copies = [run_command("cp", source_path, path, check=False) for _ in range(5)]
    log("cp:", [copy.returncode for copy in copies], copies[-1].stderr)
    require(read_file(second.path + "/file") == b"new", "cp did not replace the content")
    return copies[-1].returncode != 0


run_test(check_later_writes)
