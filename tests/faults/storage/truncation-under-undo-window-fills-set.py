"""Under an undo window, truncations must not use up the free space of a nearly full set, nor the space that unlinks
of other files return. The copies of the truncated chunks free nothing until the window has passed.

Promise: an unlink's space is "usable after" 6 to 8 s, or 34 s (R3, docs/space.md).

Trigger: plain use. 212 files of 1 MiB in a project with an undo window of a day are truncated to 120 KiB. No client
writes a byte. With --control, they are truncated to 0 bytes.
With --short-window, the window has 10 s, and more space must return than the copies of one window can free.
"""
# Properties: seconds=70 timeout=300 variant=short-window
import os
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, publish_files, require, run_test, wait_until

HAS_SHORT_WINDOW = "--short-window" in sys.argv
FILE_COUNT, OTHER_FILE_COUNT, KEPT_SIZE = 212, 22 if HAS_SHORT_WINDOW else 10, 120 * 1024


def check_promise():
    cluster = Cluster("60s", capacity="256MiB")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project")
    client, mount_point = cluster.connect_client(), cluster.mount_volume()

    def get_available_mib():
        status = os.statvfs(mount_point)
        return status.f_bavail * status.f_frsize // MIB

    publish_files(client, paths := [f"/project/file{index}" for index in range(FILE_COUNT)], MIB)
    publish_files(client, other_paths := [f"/other{index}" for index in range(OTHER_FILE_COUNT)], MIB)
    cluster.run_checked("project", "set", "/project", "--undo-window", "10s" if HAS_SHORT_WINDOW else "24h")
    time.sleep(11)  # The window has the state of each 10 s boundary.
    available_mib = [get_available_mib()]
    for path in paths:
        require(client.truncate(path, 0 if IS_CONTROL else KEPT_SIZE) == 0, "shoal_truncate failed")
    if HAS_SHORT_WINDOW:
        has_returned = wait_until(lambda: get_available_mib() >= available_mib[0] + 22, 180, 1)
        log(description := f"MiB available before the truncations: {available_mib[0]}, now: {get_available_mib()}")
        return not has_returned and description
    time.sleep(10)
    available_mib.append(get_available_mib())
    for path in other_paths:
        require(client.unlink(path) == 0, "shoal_unlink failed")
    time.sleep(40)
    available_mib.append(get_available_mib())
    result = client.publish_file("/output", os.urandom(8 * MIB))
    log(description := f"MiB available before the truncations, after them and after the unlinks: {available_mib}")
    return result != 0 and f"a publish of 8 MiB gives {result}; {description}"


run_test(check_promise)
