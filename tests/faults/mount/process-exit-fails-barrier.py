"""Maps a file on a mount that may not search the volume's root, while the oldest processes of its user exit.

The mount finds its other mount points through /proc. With --control no process exits.
"""
# Properties: seconds=10
import mmap
import os
import subprocess
import time

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, run_command, run_test, write_file

# glob keeps the order of up to 64 directory entries.
EXITING_PROCESS_COUNT = 30
HOLDER_COUNT = 16


def check_mapping():
    cluster = LocalCluster(3)
    other = cluster.mount_volume("other")
    write_file(other + "/project/file", bytes(mmap.PAGESIZE))
    os.chown(other, 1000, 1000)
    os.chmod(other, 0o700)
    # These descriptors prolong the scan of /proc.
    descriptors = [os.open("/dev/null", os.O_RDONLY) for _ in range(900)]
    prefix = ["setpriv", "--bounding-set", "-all,+sys_admin"]
    exiting_processes = [subprocess.Popen([*prefix, "sleep", "infinity"]) for _ in range(EXITING_PROCESS_COUNT)]
    for _ in range(HOLDER_COUNT):
        subprocess.Popen([*prefix, "sleep", "infinity"], pass_fds=descriptors)
    root = cluster.mount_volume("root", "page_cache,sync_barrier", prefix=prefix)
    os.mkdir(project := f"{TEST_DIRECTORY}/project")
    run_command("mount", "--bind", root + "/project", project)
    if (child := os.fork()) == 0:
        mmap.mmap(os.open(project + "/file", os.O_RDWR), mmap.PAGESIZE)[0] = 1
        os._exit(0)
    for process in [] if IS_CONTROL else exiting_processes:
        process.kill()
        time.sleep(0.015)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    log = cluster.get_mount(root).read_log()
    # On a slow host the page fault gets another attempt, so only the log shows the failed one.
    return (exit_code != 0 or "page faults fail" in log) and f"arming the barrier failed: {exit_code=}, {log=}"


run_test(check_mapping)
