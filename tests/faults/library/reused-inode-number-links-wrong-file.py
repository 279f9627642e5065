"""While shoal cp imports a tree, a job removes a hard-linked file that is already copied, and creates another.

The source is on ext4, which reuses inode numbers.

With --control the new file is created before the removal, and so has another inode number.
"""
import os
import signal
import subprocess
import time

# Properties: seconds=10 needs=loop
from harness import (
    IS_CONTROL,
    SHOAL,
    TEST_DIRECTORY,
    LocalCluster,
    create_disk,
    log,
    read_file,
    require_timing,
    run_command,
    run_test,
    write_file,
)

LATE_DIRECTORY = "/".join(["d"] * 600)  # The walk takes a while to get there.


def create_output(work_path, source_path, content):
    write_file(work_path, content)
    os.link(work_path, source_path)
    return os.stat(work_path).st_ino


def test_copy():
    cluster = LocalCluster(3)
    copy = cluster.mount_volume("mount") + "/copy"
    host_directory = create_disk(TEST_DIRECTORY + "/host", 128)
    source, work = host_directory + "/source", host_directory + "/work"
    run_command("mkdir", "-p", f"{source}/{LATE_DIRECTORY}")
    old_numbers = {create_output(f"{work}/old-{index}", f"{source}/old-{index}", b"sample A") for index in range(20)}
    process = subprocess.Popen([SHOAL, "cp", "-q", source, copy])
    while process.poll() is None and not all(os.path.exists(f"{copy}/old-{index}") for index in range(20)):
        time.sleep(0.001)
    process.send_signal(signal.SIGSTOP)  # Stands for the duration of a large copy.
    try:
        removal = ["sh", "-c", f"rm {work}/old-* {source}/old-*"]
        if not IS_CONTROL:
            run_command(*removal)
        new_numbers = {
            create_output(f"{work}/new-{index}", f"{source}/{LATE_DIRECTORY}/new-{index}", b"the longer sample B")
            for index in range(20)
        }
        if IS_CONTROL:
            run_command(*removal)
    finally:
        process.send_signal(signal.SIGCONT)
    exit_code = process.wait(120)
    require_timing(IS_CONTROL or old_numbers & new_numbers, "ext4 reused no inode number")
    contents = [read_file(f"{copy}/{LATE_DIRECTORY}/{name}") for name in os.listdir(f"{copy}/{LATE_DIRECTORY}")]
    log(f"exit_code={exit_code}; contents of the {len(contents)} new files in the copy: {set(contents)}")
    return b"sample A" in contents and f"{contents.count(b'sample A')} copies have the content of another file"


run_test(test_copy)
