"""Only a bind mount of a subdirectory remains mounted. Another mount truncates two open files, which are appended to 6
s later.

With --control the volume's root stays mounted.
"""
import fcntl
import os
import time

# Properties: seconds=10
from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, run_command, run_test, write_file


def test_append():
    cluster = LocalCluster(3)
    other, root = (cluster.mount_volume(name) for name in ("other", "root"))
    for name in ("flag", "mode"):
        write_file(f"{other}/logs/{name}", b"o" * 9000)
    os.mkdir(logs := TEST_DIRECTORY + "/logs")
    run_command("mount", "--bind", root + "/logs", logs)
    if not IS_CONTROL:
        run_command("umount", root)
    flag_file, mode_file = os.open(logs + "/flag", os.O_WRONLY), os.open(logs + "/mode", os.O_WRONLY | os.O_APPEND)
    for name in ("flag", "mode"):
        os.truncate(f"{other}/logs/{name}", 0)
    time.sleep(6)
    os.pwritev(flag_file, [b"record"], 0, os.RWF_APPEND)
    fcntl.flock(mode_file, fcntl.LOCK_EX)
    os.write(mode_file, b"record")
    position = os.lseek(mode_file, 0, os.SEEK_CUR)
    os.close(flag_file)
    os.close(mode_file)
    run_command("umount", "-l", logs)
    content = read_file(other + "/logs/flag")
    return (content != b"record" or position != 6) and (
        f"RWF_APPEND left size={len(content)} with zero_count={content.count(0)}, and O_APPEND position={position};"
        " expected 6, 0 and 6"
    )


run_test(test_append)
