"""A dead host that was writing many files costs other clients one wait of about 12 s in all (docs/guarantees.md).

A mount with write_behind is killed within a burst of lines to 16 logs on 3 sets. Another mount then calls stat on each,
as `du` does. With --rename, it first renames one log onto another on another set.
"""
# Properties: seconds=30 variant=rename
import os
import sys
import time

from harness import Cluster, log, require_timing, run_test
from harness.buffering import find_readable_size

SET_COUNT, TASK_COUNT = 3, 16
MAX_TOTAL_SECONDS = 16  # One more set that needed its own wait would add 4.8 s.


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3 * SET_COUNT)
    victim, root = cluster.add_mount(options="write_behind"), cluster.mount_volume()
    names, names_by_set = [f"/run/task-{index}/log" for index in range(TASK_COUNT)], {}
    for name in names:
        os.makedirs(os.path.dirname(victim.path + name))
        names_by_set[cluster.locate_path(os.path.dirname(name))["inode"]["set_id"]] = name
    for descriptor in [os.open(victim.path + name, os.O_CREAT | os.O_WRONLY) for name in names] * 10:
        os.write(descriptor, b"line\n")
    victim.process.kill()
    start_time = time.monotonic()
    if "--rename" in sys.argv:
        source, destination, *_ = names_by_set.values()
        os.rename(root + source, root + destination)
        names.remove(source)
    for name in names:
        os.stat(root + name)
    log(description := f"the calls took {(duration := time.monotonic() - start_time):.1f} s")
    require_timing(not any(find_readable_size(root + name) for name in names), "a log had no tail")
    return duration > MAX_TOTAL_SECONDS and description


run_test(check_promise)
