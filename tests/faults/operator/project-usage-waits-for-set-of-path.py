"""`shoal project usage PATH` prints what it has within seconds while the project's home is down.

Promise: "If a set does not answer within 5 s [...] they print what they have, and exit with 1" (docs/projects.md).

Trigger: the home is down. With --control, the command has no PATH.
"""
# Properties: seconds=40
import time

from harness import IS_CONTROL, Cluster, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    cluster.run_checked("project", "create", "/project")
    cluster.stop_nodes(*cluster.list_members(cluster.locate_path("/project")["inode"]["set_id"]))
    start_time = time.monotonic()
    result = cluster.run_admin("project", "usage", "--json", *([] if IS_CONTROL else ["/project"]))
    duration = time.monotonic() - start_time
    return (duration > 15 or not result.stdout) and f"the command took {duration:.0f} s, and printed {result.stdout!r}"


run_test(check_promise)
