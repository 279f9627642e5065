"""Reads advance access times between snapshots. Each snapshot must keep the times that it had, also after a later
write or removal of the file.
"""
# Properties: seconds=40
import os

from harness import LocalCluster, read_file, require_within, run_test, write_file

OLD_TIME = 1_500_000_000
NAMES = "read", "written", "removed", "reset"


def get_access_times(directory):
    return {name: os.stat(f"{directory}/{name}").st_atime_ns for name in NAMES}


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/scratch")
    root, expected_times = cluster.mount_volume() + "/scratch", {}

    def read_files(names):
        for name in names:
            read_file(f"{root}/{name}")
        require_within(lambda: min(get_access_times(root).values()) > (OLD_TIME + 1) * 10**9, 10, "the updates")

    def create_snapshot(name):
        expected_times[name] = get_access_times(root)
        cluster.run_checked("snapshot", "create", "/scratch", name)

    for name in NAMES:
        write_file(f"{root}/{name}", b"content")
        os.utime(f"{root}/{name}", (OLD_TIME, OLD_TIME))
    create_snapshot("first")
    read_files(NAMES)
    os.utime(root + "/reset", (OLD_TIME + 1, OLD_TIME))
    create_snapshot("second")
    read_files(["reset"])
    write_file(root + "/written", b"other content")
    create_snapshot("third")
    os.unlink(root + "/removed")
    problems = []
    for name, expected in expected_times.items():
        if (times := get_access_times(cluster.mount_volume(options="project=/scratch,snapshot=" + name))) != expected:
            problems.append(f"snapshot {name} has {times}, not {expected}")
    return problems


run_test(check_promise)
