"""`shoal cp --at "1s ago"` restores the state of a second ago, although the clock of its own host is behind.

Trigger: the host's wall clock is behind by the age of an earlier version. With --mount, `shoal mount --at` is used.

With --control, the host's clock is right.
"""
# Properties: seconds=40 variant=mount
import sys
import time

from harness import IS_CONTROL, SHOAL, LocalCluster, read_file, run_command, run_test, write_file
from harness.processes import make_faketime_prefix


def check_promise():
    cluster = LocalCluster(3)
    cluster.run_checked("project", "create", "/genomes", "--undo-window", "6h")
    path = cluster.mount_volume() + "/genomes/samples"
    write_file(path, b"first version")
    time.sleep(15)
    first_version_time = time.time() - 2
    write_file(path, b"second version")
    time.sleep(15)
    offset_seconds = 0 if IS_CONTROL else int(time.time() - first_version_time)
    prefix = make_faketime_prefix(f"FAKETIME=-{offset_seconds}")
    if "--mount" in sys.argv:
        path = cluster.mount_volume(options="project=/genomes,at=1s ago", prefix=prefix) + "/samples"
    else:
        run_command(*prefix, SHOAL, "cp", "--at", "1s ago", "--overwrite", path, path)
    if (content := read_file(path)) != b"second version":
        return f'with {offset_seconds=}, --at "1s ago" gives {content}, which was replaced at least 15 s ago'


run_test(check_promise)
