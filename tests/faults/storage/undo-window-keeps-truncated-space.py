"""Files of 1 MiB are truncated to a quarter under an undo window of 10 s. The space must return after that window.

With --control, they are truncated to 4 KiB.
"""
# Properties: seconds=65
import os

from harness import IS_CONTROL, MIB, Cluster, publish_files, require_within, run_test, wait_until

FILE_COUNT = 32
TIMEOUT_SECONDS = 60


def check_space():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project")
    client, mount_point = cluster.connect_client(raises_errors=True), cluster.mount_volume()

    def get_used_mib():
        status = os.statvfs(mount_point)
        return (status.f_blocks - status.f_bfree) * status.f_frsize // MIB

    empty_mib = get_used_mib()
    publish_files(client, paths := [f"/project/file{index}" for index in range(FILE_COUNT)], MIB)
    require_within(lambda: get_used_mib() - empty_mib >= FILE_COUNT - 1, 60, "statvfs counts the files")
    cluster.run_checked("project", "set", "/project", "--undo-window", "10s")
    cluster.run_checked("snapshot", "create", "/project", "boundary")  # It returns at the end of an epoch.
    cluster.run_checked("snapshot", "remove", "/project", "boundary")
    for path in paths:
        client.truncate(path, 4096 if IS_CONTROL else MIB // 4)
    if not wait_until(lambda: get_used_mib() - empty_mib < FILE_COUNT // 2, TIMEOUT_SECONDS, 1):
        return f"the truncated files still use {get_used_mib() - empty_mib} MiB after {TIMEOUT_SECONDS} s"


run_test(check_space)
