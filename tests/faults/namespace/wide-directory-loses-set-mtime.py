"""One set's clocks are 0.3 s ahead. A mount creates a file in a wide directory, and another then sets its time.

That time must hold until the next create, on whichever set. With --control the clocks agree.
"""
# Properties: seconds=20
import os
import time

from harness import IS_CONTROL, Cluster, make_directory_on_set, run_test, write_file
from harness.processes import make_faketime_prefix

SKEWED_SERVERS = {"s1", "s2", "s3", "s4", "s5"}  # They are a majority of one set and a minority of another.


def get_prefix(node):
    return make_faketime_prefix("FAKETIME=+0.3" if node.name in SKEWED_SERVERS and not IS_CONTROL else "FAKETIME=+0")


def check_times():
    cluster = Cluster("60s")
    cluster.start_store()
    cluster.start_servers(9, get_prefix)
    cluster.run_checked("create-volume", "--widening-threshold", 16)
    cluster.wait_until_healthy()
    setter, creator = cluster.mount_volume(), cluster.mount_volume()
    sets = cluster.get_sets()
    home_id = min(sets, key=lambda set_id: len(SKEWED_SERVERS & set(sets[set_id]["servers"])))
    directory = make_directory_on_set(cluster, cluster.connect_client(), "directory", home_id)
    for index in range(40):
        write_file(f"{creator}{directory}/initial-{index}", b"")
    time.sleep(2)
    violations = []
    for round_index in range(30):
        time.sleep(0.4)  # The wall times overtake the logical clocks.
        write_file(f"{creator}{directory}/earlier-{round_index}", b"")
        expected_time = 1000 + round_index
        os.utime(setter + directory, (expected_time, expected_time))
        has_later_create = round_index % 3 == 2
        if has_later_create:
            write_file(f"{creator}{directory}/later-{round_index}", b"")
        times = {os.stat(mount + directory).st_mtime for mount in (setter, creator)}
        if expected_time in times if has_later_create else times != {expected_time}:
            violations.append(f"{expected_time=} was set, {has_later_create=}, and stat gave {times=}")
    return violations


run_test(check_times)
