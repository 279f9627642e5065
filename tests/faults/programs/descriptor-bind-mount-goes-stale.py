"""A file is bind-mounted through /proc/PID/fd, long after its lookup. Another mount then removes its name.

With --control, the bind mount uses the file's path.
"""
# Properties: seconds=70 timeout=170
import os
import time

from harness import (
    IS_CONTROL,
    TEST_DIRECTORY,
    LocalCluster,
    get_call_result,
    read_file,
    run_command,
    run_test,
    write_file,
)


def check_promise():
    cluster = LocalCluster(3)
    first, second, target = cluster.mount_volume(), cluster.mount_volume(), TEST_DIRECTORY + "/target"
    write_file(second + "/file", b"content")
    write_file(target, b"")
    with open(first + "/file") as file:
        time.sleep(17)  # Longer than the period of the mount's scan for bind mounts.
        source = file.name if IS_CONTROL else f"/proc/{os.getpid()}/fd/{file.fileno()}"
        run_command("mount", "--no-canonicalize", "--bind", source, target)
    os.unlink(second + "/file")
    time.sleep(50)
    result = get_call_result(read_file, target)
    return result != "success" and f"the bind mount gives {result}"


run_test(check_promise)
