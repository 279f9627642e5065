"""`shoal cp --overwrite` restores a hard-linked file whose copy has changed before the command reached it.

Trigger: a restore from a backup into a project in use. A job writes to three existing files after the command's first
walk, thousands of files before the second walk reaches them. Their second links are missing in the project.
With --resume, the command must restore the missing names from the source.

With --control, the job writes before the command starts.
"""
# Properties: seconds=40 variant=resume
import os
import signal
import subprocess
import sys

from harness import IS_CONTROL, SHOAL, TEST_DIRECTORY, LocalCluster, read_file, require_timing, run_shoal
from harness import run_test, wait_until, write_file

SOURCE_DIRECTORY = TEST_DIRECTORY + "/backup"
OPTION = "--resume" if "--resume" in sys.argv else "--overwrite"


def check_promise():
    cluster = LocalCluster(3)
    directory = cluster.mount_volume() + "/project"
    kept_names, link_names = ([f"{prefix}{index}" for index in range(3)] for prefix in ("kept", "link"))
    os.mkdir(directory)
    for name, link_name in zip(kept_names, link_names):
        write_file(f"{SOURCE_DIRECTORY}/{name}", b"saved")
        os.link(f"{SOURCE_DIRECTORY}/{name}", f"{SOURCE_DIRECTORY}/{link_name}")
        run_shoal("cp", f"{SOURCE_DIRECTORY}/{name}", f"{directory}/{name}")
    # A tmpfs lists its newest entries first.
    for index in range(12000):
        write_file(f"{SOURCE_DIRECTORY}/{index}", b"saved")
    first_name = os.listdir(SOURCE_DIRECTORY)[0]

    def write_files():
        for name in kept_names:
            write_file(f"{directory}/{name}", b"overwritten")

    if IS_CONTROL:
        write_files()
    copy = subprocess.Popen([SHOAL, "cp", "--quiet", OPTION, SOURCE_DIRECTORY, directory])
    wait_until(lambda: os.path.exists(f"{directory}/{first_name}"), 30, 0.002)
    copy.send_signal(signal.SIGSTOP)
    existing_names = set(os.listdir(directory))
    require_timing(len(existing_names) < 8000 and not existing_names & set(link_names), "the copy was stopped too late")
    if not IS_CONTROL:
        write_files()
    copy.send_signal(signal.SIGCONT)
    exit_code = copy.wait(120)
    restored_names = link_names if OPTION == "--resume" else kept_names + link_names
    if wrong_count := sum(read_file(f"{directory}/{name}") != b"saved" for name in restored_names):
        return f"cp {OPTION} exited with {exit_code}, and {wrong_count} of {len(restored_names)} files are not restored"


run_test(check_promise)
