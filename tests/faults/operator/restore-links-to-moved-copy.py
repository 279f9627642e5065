"""`shoal cp --overwrite` restores hard-linked files whose copies are moved or removed before the command reaches them.

Trigger: each file has one matching name in the destination, and a second name that is missing. After the command's
first walk, a job renames such a file, renames its directory, removes it, or overwrites it and keeps its size and
modification time. With --host, the copy goes from the volume to the host.

With --control, the job runs before the command starts.
"""
# Properties: seconds=40 variant=host
import os
import signal
import subprocess
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, read_file, require_timing, run_shoal
from harness import run_test, wait_until, write_file

CHANGES = "rename", "rename-directory", "remove", "overwrite"
# The second walk takes a while to reach the files. A marker in each directory shows its position.
DEPTH = 400
NESTED_PATH = "/d" * DEPTH


def change_files(directory):
    os.rename(directory + "/rename/kept", directory + "/moved-file")
    os.rename(directory + "/rename-directory", directory + "/moved-directory")
    os.unlink(directory + "/remove/kept")
    status = os.stat(directory + "/overwrite/kept")
    write_file(directory + "/overwrite/kept", b"other")
    os.utime(directory + "/overwrite/kept", ns=(status.st_atime_ns, status.st_mtime_ns))


def check_promise():
    cluster = LocalCluster(3)
    source, volume_directory = TEST_DIRECTORY + "/backup", cluster.mount_volume() + "/project"
    destination = TEST_DIRECTORY + "/copy" if "--host" in sys.argv else volume_directory
    for change in CHANGES:
        write_file(f"{source}{NESTED_PATH}/{change}/kept", b"saved")
    run_shoal("cp", "--quiet", source, volume_directory)
    if "--host" in sys.argv:
        run_shoal("cp", "--quiet", volume_directory, destination)
    for change in CHANGES:
        os.link(f"{source}{NESTED_PATH}/{change}/kept", f"{source}{NESTED_PATH}/link-{change}")
    for depth in range(DEPTH):
        write_file(f"{source}{'/d' * depth}/marker", b"saved")
    if "--host" in sys.argv:
        run_shoal("cp", "--quiet", "--resume", source, volume_directory)
        source = volume_directory

    directory = destination + NESTED_PATH
    if IS_CONTROL:
        change_files(directory)
    copy = subprocess.Popen([SHOAL, "cp", "--quiet", "--overwrite", source, destination])
    wait_until(lambda: os.path.exists(destination + "/marker"), 60, 0.002)
    copy.send_signal(signal.SIGSTOP)
    require_timing(not os.path.exists(f"{destination}{'/d' * (DEPTH - 20)}/marker"), "the copy was stopped too late")
    if not IS_CONTROL:
        change_files(directory)
    copy.send_signal(signal.SIGCONT)
    if (exit_code := copy.wait(120)) != 0:
        return f"cp exited with {exit_code}"
    problems = []
    for change in CHANGES:
        kept, link = f"{directory}/{change}/kept", f"{directory}/link-{change}"
        actual = read_file(link), os.path.samefile(kept, link), os.stat(link).st_nlink
        if actual != (b"saved", True, 2):
            problems.append(f"after {change}, the content, the identity of both names and the link count are {actual}")
    return problems


run_test(check_promise)
