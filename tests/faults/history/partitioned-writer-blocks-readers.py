"""A writer that is cut off from one replica set must delay another client's stat by at most 12 s.

With --control, the writer is cut off from every server. With --failovers, the inode's leader is restarted every 6 s,
and each failover may add its own duration and 3 s.
"""
import subprocess
import sys
import threading
import time

# Properties: seconds=100 timeout=165 variant=failovers
from harness import IS_CONTROL, BridgedCluster, log, require, require_timing, run_test, start_thread

OBSERVATION_SECONDS = 75
WRITER = """
import sys, time
with open(sys.argv[1], "wb", buffering=0) as file:
    for _ in range(150):
        file.write(b"a" * (1 << 20))
        time.sleep(0.1)
"""


def restart_leaders(cluster, set_id, stop_event):
    while not stop_event.wait(6):
        leader = cluster[require(cluster.get_leader(set_id), f"{set_id=} has no leader")]
        leader.stop()
        leader.start()


def measure_delay():
    cluster = BridgedCluster(6)
    writer, reader = cluster.mount_volume(options="write_behind"), cluster.mount_volume()
    subprocess.Popen([sys.executable, "-c", WRITER, f"{writer}/output"], stderr=subprocess.DEVNULL)
    time.sleep(4)
    inode = cluster.locate_path("/output")["inode"]
    inode_servers = inode["servers"]
    time.sleep(3)  # `locate` has recalled the write lease.
    unreachable = [name for name in cluster.server_names if IS_CONTROL or name not in inode_servers]
    cluster.set_partition(["m0"], unreachable)
    log(f"the writer's mount is cut off from {unreachable}; the inode is on {inode_servers}")
    time.sleep(2)

    start, stop_event = time.monotonic(), threading.Event()
    if "--failovers" in sys.argv:
        start_thread(restart_leaders, cluster, inode["set_id"], stop_event)
    result = subprocess.run(["timeout", str(OBSERVATION_SECONDS), "ls", "-l", reader], capture_output=True, text=True)
    delay = time.monotonic() - start
    stop_event.set()
    log(
        f"`ls -l` on the other mount ended after {delay:.1f} s with status {result.returncode} (124: still blocked)"
        f" {result.stderr}"
    )
    log("cluster health:", cluster.get_status()["health"])
    require_timing(delay > 4 or "--failovers" not in sys.argv, "the writer had no buffered write for the other set")
    return delay > 40


run_test(measure_delay)
