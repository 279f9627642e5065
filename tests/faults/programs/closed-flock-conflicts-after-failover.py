"""A job closes a file with a shared flock during a failover. Another mount then locks it without blocking."""
# Properties: seconds=130 timeout=170
import concurrent.futures
import fcntl
import os
import signal
import time

from harness import IS_CONTROL, LocalCluster, make_user_directory, run_shoal, run_test

ROUND_COUNT = 24
FILE_COUNT = 8


def hand_over(holder, successor):
    """Returns True if the lock is refused although its only holder has closed the file."""
    os.close(holder)
    try:
        fcntl.flock(successor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return False
    except BlockingIOError:
        return True
    finally:
        os.close(successor)


def find_leader_pid(cluster):
    for _ in range(100):
        status = cluster.get_status()
        replica_set = status["replica_sets"][0]
        if replica_set["health"] == "healthy":
            return cluster.get_pid(replica_set["leader"])
        time.sleep(0.2)
    raise TimeoutError("the replica set did not become healthy")


def test_handovers():
    cluster = LocalCluster(3, mount_options="allow_other")
    first, second = make_user_directory(cluster.mount_volume("first")), make_user_directory(
        cluster.mount_volume("second")
    )
    refusal_counts = []
    for round_index in range(ROUND_COUNT):
        names = [f"{round_index}-{index}.h5" for index in range(FILE_COUNT)]
        holders = [os.open(f"{first}/{name}", os.O_RDONLY | os.O_CREAT) for name in names]
        for holder in holders:
            fcntl.flock(holder, fcntl.LOCK_SH)
        successors = [os.open(f"{second}/{name}", os.O_RDONLY) for name in names]
        time.sleep(2.5)
        leader_pid = find_leader_pid(cluster)
        if not IS_CONTROL:
            os.kill(leader_pid, signal.SIGKILL)
        with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as pool:
            refusal_counts.append(sum(pool.map(hand_over, holders, successors)))
        run_shoal("cluster", "up", cluster.directory)
    total = sum(refusal_counts)
    return (
        total > 0
        and f"{total} of {ROUND_COUNT * FILE_COUNT} locks of closed files were refused; by round: {refusal_counts}"
    )


run_test(test_handovers)
