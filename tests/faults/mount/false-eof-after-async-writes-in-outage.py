"""After asynchronous writes during a short outage, asynchronous reads and sendfile see a false end of file.

With --control: no partition.
"""
import subprocess
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, compile_program, log, run_test


def start_cluster():
    compile_program("write_and_copy.c", "-luring")
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    return cluster


def check_promise(cluster):
    mount = cluster.mounts[0]
    writers = [
        subprocess.Popen(
            [TEST_DIRECTORY + "/write_and_copy", f"{mount.path}/output{index}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        for index in range(4)
    ]
    for writer in writers:
        assert writer.stdout.readline() == b"ready\n"
    if not IS_CONTROL:
        mount.start_partition()
    time.sleep(3)
    for writer in writers:
        writer.stdin.write(b"x")
    time.sleep(0.5)
    if not IS_CONTROL:
        mount.end_partition()
    for writer in writers:
        log(writer.communicate(timeout=60)[0].decode())
        if writer.returncode > 1:
            raise RuntimeError(f"write_and_copy exited with {writer.returncode}")
    return any(writer.returncode for writer in writers)


run_test(check_promise, start_cluster())
