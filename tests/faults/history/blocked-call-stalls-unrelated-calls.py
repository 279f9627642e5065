"""While one set is down, a call that waits for it must not block calls that need none of its records.

With --control, the set is down too, but no call waits for it.
"""
import os
import subprocess
import time

# Properties: seconds=90 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, require_within, run_test

OBSERVATION_SECONDS = 45


def check_outage():
    cluster = BridgedCluster(9)
    roots, sets = [cluster.mount_volume() for _ in range(3)], cluster.get_sets()
    down_id = next(i for i in sets if i != cluster.locate_path("/")["inode"]["set_id"])
    is_down = lambda path: cluster.locate_path(path)["inode"]["set_id"] == down_id
    for path in ("/a", "/b", "/c", "/d", "/wide", "/a/down"):
        while os.mkdir(roots[0] + path) or is_down(path) != path.endswith("down"):
            os.rmdir(roots[0] + path)
    for path in ["/c/file"] + [f"/wide/filler{index}" for index in range(2100)]:
        os.mknod(roots[0] + path)
    require_within(lambda: cluster.locate_path("/wide")["wide_directory"], 60, "the widening")
    names = {True: [], False: []}
    for index in range(60):
        os.mknod(f"{roots[0]}/wide/{index}")
        names[is_down(f"/wide/{index}")].append(f"wide/{index}")
    down, up = names[True], names[False]
    cases = [
        ("mv a/down b/", ["mv c/file d/"]),
        (f"unlink {down[0]}", [f"cat {up[0]}", f"rm {up[1]}"]),
        (f"stat {down[1]}", [f"rm {up[2]}", f"sleep 1; cat {up[3]}"]),
    ]
    time.sleep(2)
    cluster.stop_nodes(*sets[down_id]["servers"])
    time.sleep(13)  # The set's proxy leases expire.

    processes = {}

    def start_command(root, command):
        processes[command] = subprocess.Popen(f"cd {root}; {command}", shell=True, stderr=subprocess.DEVNULL)

    for root, (waiting_command, _) in zip(roots, cases * (not IS_CONTROL)):
        start_command(root, waiting_command)
    time.sleep(1)
    for root, (_, commands) in zip(roots, cases):
        for command in commands:
            start_command(root, command)
    deadline, violation_count = time.monotonic() + OBSERVATION_SECONDS, 0
    for waiting_command, commands in cases:
        for command in commands:
            try:
                result = f"exited with {processes[command].wait(max(0.1, deadline - time.monotonic()))}"
            except subprocess.TimeoutExpired:
                result, violation_count = f"is still blocked after {OBSERVATION_SECONDS} s", violation_count + 1
            log(f"beside `{'' if IS_CONTROL else waiting_command}`: `{command}` {result}")
    return violation_count


run_test(check_outage)
