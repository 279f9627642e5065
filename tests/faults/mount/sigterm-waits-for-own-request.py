"""A mount gets SIGTERM while a call needs the move of a renamed directory. It exits with 0.

The move's thread sends requests to the mount, which has stopped serving. With --control nothing is renamed.
"""
# Properties: seconds=12 timeout=120
import os
import signal
import threading
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, log, run_test


def check_termination():
    cluster = LocalCluster(3)
    mount, other_root = cluster.add_mount(), cluster.mount_volume()
    os.makedirs(mount.path + "/queued/job")
    os.mkdir(mount.path + "/running")
    job = os.open(mount.path + "/queued/job", os.O_PATH)
    server_pids = cluster.list_server_pids().values()
    os.kill(mount.process_id, signal.SIGSTOP)
    if not IS_CONTROL:
        os.rename(other_root + "/queued/job", other_root + "/running/job")
    time.sleep(3)  # The mount's leases expire.
    for pid in server_pids:
        os.kill(pid, signal.SIGSTOP)
    os.kill(mount.process_id, signal.SIGCONT)
    threading.Thread(target=get_call_result, args=(lambda: os.stat("..", dir_fd=job),), daemon=True).start()
    time.sleep(1)
    mount.process.terminate()
    time.sleep(0.5)
    for pid in server_pids:
        os.kill(pid, signal.SIGCONT)
    exit_code = mount.process.wait()
    log(f"exit_code={exit_code}: {mount.read_log().splitlines()[-1]}")
    return exit_code != 0


run_test(check_termination)
