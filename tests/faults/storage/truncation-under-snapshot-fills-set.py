"""Truncating files that a snapshot holds uses up all free space. The server also takes the space that later unlinks of
other files return, so every client gets ENOSPC until the snapshot is removed.

Promises: docs/space.md (R3): an unlink's space is "usable after" 6 to 8 s, or 34 s. docs/snapshots.md: "Blobs are
kept, and never copied".

Trigger: plain use. 170 files of 1 MiB are in a snapshot, and are truncated to 500 KiB. No client writes a byte.
"""
# Properties: seconds=70
import os
import time

from harness import IS_CONTROL, MIB, Cluster, log, publish_files, require, run_test

FILE_COUNT, OTHER_FILE_COUNT, KEPT_SIZE = 170, 20, 500 * 1024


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
    cluster.run_checked("snapshot", "create", "/project", "monday")
    available_mib = [get_available_mib()]
    for path in paths:
        require(client.truncate(path, 0 if IS_CONTROL else KEPT_SIZE) == 0, "shoal_truncate failed")
    time.sleep(10)
    available_mib.append(get_available_mib())
    for path in other_paths:
        require(client.unlink(path) == 0, "shoal_unlink failed")
    time.sleep(40)
    available_mib.append(get_available_mib())
    result = client.publish_file("/output", os.urandom(10 * MIB))
    log(description := f"MiB available before the truncations, after them and after the unlinks: {available_mib}")
    return result != 0 and f"a publish of 10 MiB gives {result}; {description}"


run_test(check_promise)
