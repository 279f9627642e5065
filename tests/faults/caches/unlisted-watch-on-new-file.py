"""After the creator's write has returned, sendfile on another mount must see it, also across a change of leader.

--control opens the file only once on the reading mount.
"""
import os
import signal
import time

# Properties: seconds=40 timeout=175
from harness import IS_CONTROL, LocalCluster, require_within, run_shoal, run_test

ROUND_COUNT = 8


def list_violations():
    violations = []
    cluster = LocalCluster(3, mount_options="allow_other")
    writer, reader = cluster.mount_volume(), cluster.mount_volume()
    copy = os.memfd_create("copy")
    for index in range(ROUND_COUNT):
        leader_pid = cluster.get_pid(cluster.get_leader(1))
        output = os.open(f"{writer}/log{index}", os.O_CREAT | os.O_WRONLY)
        if not IS_CONTROL:
            os.close(os.open(f"{reader}/log{index}", os.O_RDONLY))
        time.sleep(0.02)
        source = os.open(f"{reader}/log{index}", os.O_RDONLY)
        os.kill(leader_pid, signal.SIGTERM)
        time.sleep(0.03)
        os.write(output, b"data")
        if (byte_count := os.sendfile(copy, source, 0, 100)) != 4:
            violations.append(f"round {index} of {ROUND_COUNT}: sendfile gave {byte_count} bytes, expected 4")
        os.close(output)
        os.close(source)
        require_within(lambda: leader_pid not in cluster.list_server_pids().values(), 30, "exit of the leader")
        run_shoal("cluster", "up", cluster.directory)
        time.sleep(1.5)
    return violations


run_test(list_violations)
