"""Changes of leader do not use up the free space of a nearly full set that has truncated files under an undo window.

Promise: docs/snapshots.md: "On a nearly full set, the copies of one undo window take at most an eighth of the
available space, or of the reserve if that is larger".

Trigger: 214 files of 1 MiB under an undo window of a day are truncated to 120 KiB. The leader is then restarted nine
times. No client writes a byte. With --control, no server is restarted.
"""
# Properties: seconds=80 timeout=300
import os
import time

from harness import IS_CONTROL, MIB, Cluster, log, publish_files, require, run_test

FILE_COUNT, OTHER_FILE_COUNT, KEPT_SIZE, RESTART_COUNT = 214, 10, 120 * 1024, 9


def check_promise():
    cluster = Cluster("10s", capacity="256MiB")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project")
    client, mount_point = cluster.connect_client(), cluster.mount_volume()

    def get_available_mib():
        status = os.statvfs(mount_point)
        return status.f_bavail * status.f_frsize // MIB

    publish_files(client, paths := [f"/project/file{index}" for index in range(FILE_COUNT)], MIB)
    publish_files(client, [f"/other{index}" for index in range(OTHER_FILE_COUNT)], MIB)
    cluster.run_checked("project", "set", "/project", "--undo-window", "24h")
    time.sleep(11)  # The window has the state of each 10 s boundary.
    available_mib = [get_available_mib()]
    for path in paths:
        require(client.truncate(path, KEPT_SIZE) == 0, "shoal_truncate failed")
    for _ in range(RESTART_COUNT):
        time.sleep(6)
        available_mib.append(get_available_mib())
        if not IS_CONTROL:
            leader = cluster[cluster.get_leader()]
            leader.stop()
            leader.start()
    result = client.publish_file("/output", os.urandom(8 * MIB))
    log(outcome := f"a publish of 8 MiB gives {result}; {available_mib=}")
    return result != 0 and outcome


run_test(check_promise)
