"""While the file's set is unreachable, no signal ends a wait for a lock, not even SIGKILL."""
# Properties: seconds=30 timeout=170
import signal
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, log, run_test

OBSERVATION_SECONDS = 20


def start_cluster():
    cluster = LocalCluster(3, mount_options="allow_other")
    cluster.add_mount("holder")
    cluster.add_mount("waiter")
    return cluster


def check_promise(cluster):
    holder_mount, waiter_mount = cluster.mounts
    holder = subprocess.Popen(
        ["flock", holder_mount.path + "/lock", "sh", "-c", "echo locked; exec sleep 100"], stdout=subprocess.PIPE
    )
    assert holder.stdout.readline() == b"locked\n"
    path = waiter_mount.path + "/lock"
    waiters = {
        "flock -w 4": subprocess.Popen(["flock", "-w", "4", path, "true"]),
        "SIGTERM": subprocess.Popen(["flock", path, "true"]),
        "SIGKILL": subprocess.Popen(["flock", path, "true"]),
    }
    time.sleep(2)
    if not IS_CONTROL:
        waiter_mount.start_partition()
    time.sleep(2)
    waiters["SIGTERM"].send_signal(signal.SIGTERM)
    waiters["SIGKILL"].send_signal(signal.SIGKILL)
    signal_time = time.monotonic()
    while waiters and time.monotonic() - signal_time < OBSERVATION_SECONDS:
        time.sleep(0.02)
        for label in [label for label, waiter in waiters.items() if waiter.poll() is not None]:
            log(f"{label}: ended {time.monotonic() - signal_time:.2f} s after its signal")
            del waiters[label]
    for label in waiters:
        log(f"{label}: still blocked {OBSERVATION_SECONDS} s after its signal")
    return bool(waiters)


run_test(check_promise, start_cluster())
