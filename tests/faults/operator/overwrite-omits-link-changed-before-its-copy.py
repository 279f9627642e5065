"""Source files with a second hard link are appended to and closed after `shoal cp --overwrite` has started, but before
it reaches them. It must copy them. With --control, they have one link.
"""
# Properties: seconds=30
import os
import signal
import subprocess

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, log, read_file, require_timing, run_shoal
from harness import run_test, wait_until, write_file

SOURCE_DIRECTORY = TEST_DIRECTORY + "/source"


def check_promise():
    cluster = LocalCluster(3)
    directory = cluster.mount_volume() + "/copy"
    for index in range(12000):
        write_file(f"{SOURCE_DIRECTORY}/{index}", b"old")
    names = os.listdir(SOURCE_DIRECTORY)
    os.mkdir(directory)
    for name in names[-3:]:
        if not IS_CONTROL:
            os.link(f"{SOURCE_DIRECTORY}/{name}", f"{TEST_DIRECTORY}/link{name}")
        run_shoal("cp", f"{SOURCE_DIRECTORY}/{name}", f"{directory}/{name}")

    copy = subprocess.Popen([SHOAL, "cp", "--quiet", "--overwrite", SOURCE_DIRECTORY, directory])
    wait_until(lambda: os.path.exists(f"{directory}/{names[0]}"), 30, 0.002)
    copy.send_signal(signal.SIGSTOP)
    require_timing(len(os.listdir(directory)) < 8000, "the copy was suspended too late")
    for name in names[-3:]:
        with open(f"{SOURCE_DIRECTORY}/{name}", "ab") as file:
            file.write(b"new")
    copy.send_signal(signal.SIGCONT)
    log(f"the copy exited with {copy.wait(120)}")
    if old_count := sum(read_file(f"{directory}/{name}") != b"oldnew" for name in names[-3:]):
        return f"{old_count} files that changed before their copy began were not copied; returncode={copy.returncode}"


run_test(check_promise)
