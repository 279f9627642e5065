"""An AIO overwrite becomes an append if its submitter is in pwritev2(RWF_APPEND) on another file meanwhile."""
# Properties: seconds=10 timeout=170
import os
import subprocess

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, compile_program, log, run_test

LOG_METHOD = "write" if IS_CONTROL else "pwritev2"


def start_cluster():
    compile_program("update_page.c")
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("first")
    cluster.add_mount("second")
    return cluster


def append_page(path):
    with open(path, "ab") as file:
        file.write(bytes(4096))


def check_promise(cluster):
    first, second = (mount.path for mount in cluster.mounts)
    append_page(second + "/data")
    updater = subprocess.Popen(
        [TEST_DIRECTORY + "/update_page", first + "/data", first + "/log", LOG_METHOD],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert updater.stdout.readline() == "ready\n"
    append_page(second + "/data")  # It has returned before the first AIO write begins.
    output = updater.communicate("x", timeout=60)[0]
    if updater.returncode > 1:
        raise RuntimeError(f"update_page exited with {updater.returncode}")
    size = os.stat(second + "/data").st_size
    log(f"{output}; the size is {size}, expected 8192")
    return updater.returncode != 0 or size != 8192


run_test(check_promise, start_cluster())
