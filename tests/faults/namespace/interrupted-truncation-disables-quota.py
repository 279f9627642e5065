"""After a truncation of a sparse file has timed out in an outage, writes to its holes obey the project's quota.

Promises: a call that would exceed a limit gives EDQUOT (Q4), usage exceeds a limit by at most 3 s of growth (Q6), and
it counts 4 KiB data blocks (Q3).

Trigger: the file has over 1,024 ranges on each side of its new size. Both followers pause just before its truncation,
which gives ETIMEDOUT and leaves the size unchanged. Overwrites must also leave the usage unchanged.
With --control, there is no truncation.
"""
# Properties: seconds=50
import errno
import json
import os
import signal
import time

from harness import IS_CONTROL, MIB, Cluster, log, require, require_timing, run_test

KEPT_RANGE_COUNT = 1100
RANGE_COUNT = 2 * KEPT_RANGE_COUNT
NEW_SIZE = KEPT_RANGE_COUNT * 2 * MIB
LIMIT = 12 * MIB


def get_used_bytes(cluster):
    return json.loads(cluster.run_checked("project", "list", "--json").stdout)["projects"][0]["used_bytes"]


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", LIMIT)
    client = cluster.connect_client()
    library, file = client.library, client.open_file("/project/sparse", os.O_CREAT | os.O_RDWR)
    for index in range(RANGE_COUNT):
        require(library.write_range(file, b"x" * 4096, index * 2 * MIB) == 4096, "a write of the setup failed")
    library.close(file)
    initial_usage = get_used_bytes(cluster)
    require(initial_usage == RANGE_COUNT * 4096, f"the setup gave {initial_usage=}")

    truncator = cluster.connect_client("3s")
    truncated_file = truncator.open_file("/project/sparse", os.O_RDWR)
    followers = [cluster[name] for name in cluster.server_names if name != cluster.get_leader()]
    time.sleep(4)  # The writer's leases end.
    require(library.write_range(truncated_file, b"x" * 4096, 0) == 4096, "the first overwrite failed")
    for node in followers:
        node.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        result = library.ftruncate(truncated_file, NEW_SIZE)
        require_timing(result == -errno.ETIMEDOUT, "the truncation did not time out")
    time.sleep(2)
    for node in followers:
        node.process.send_signal(signal.SIGCONT)
    require(cluster.wait_until_healthy(), "the volume is not healthy")
    file = client.open_file("/project/sparse", os.O_RDWR)
    require_timing(library.read_range(file, 1, NEW_SIZE) == b"x", "the truncation took effect")
    log(f"{initial_usage=}, and {get_used_bytes(cluster)} after the outage")

    problems = []
    for offset in 0, NEW_SIZE, NEW_SIZE:
        require(library.write_range(file, b"y" * 4096, offset) in (4096, -errno.EDQUOT), "an overwrite failed")
    if (usage := get_used_bytes(cluster)) != initial_usage:
        problems.append(f"after three overwrites, {usage=} differs from {initial_usage=}")
    written_mib = 0
    while written_mib < 40 and library.write_range(file, b"z" * MIB, NEW_SIZE + (2 * written_mib + 1) * MIB) == MIB:
        written_mib += 1
        time.sleep(0.25)
    if (usage := get_used_bytes(cluster)) > LIMIT and written_mib > 8:
        problems.append(f"{written_mib} MiB were written in 10 s without EDQUOT: {usage=} exceeds {LIMIT=}")
    return problems


run_test(check_promise)
