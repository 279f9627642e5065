"""One process has read the first entry of a large directory and is idle, while a job renames 256 of its files back and
forth.

Listings then run beside calls on an unrelated file. The control closes the idle directory stream first.
"""
import os
import subprocess
import time

# Properties: seconds=400 cores=4 timeout=900
from harness import IS_CONTROL, LocalCluster, compile_program, log, run_command, run_test

RENAME_COUNT = "2000000"


def check_promise():
    program = compile_program("churn.cc", "-lshoal")
    cluster = LocalCluster(3, capacity="2GiB")
    mount_point = cluster.mount_volume("mount")
    client = cluster.connect_client()

    run_command(program, cluster.client_config, "fill", "50000")
    idle_stream = os.scandir(mount_point + "/large")
    next(idle_stream)
    if IS_CONTROL:
        idle_stream.close()
    start_time = time.monotonic()
    run_command(program, cluster.client_config, "rename", RENAME_COUNT, timeout=600)
    log(f"{RENAME_COUNT} renames took {time.monotonic() - start_time:.0f} s")
    time.sleep(15)  # One round of garbage collection.
    initial_election_count = cluster.count_elections()
    listing = subprocess.Popen(["sh", "-ec", 'for index in 1 2 3; do ls -f "$0" | wc -l; done', mount_point + "/large"])
    start_time = time.monotonic()
    max_latency = 0
    while listing.poll() is None and time.monotonic() - start_time < 40:
        call_time = time.monotonic()
        client.chmod(b"/", 0o755)
        max_latency = max(max_latency, time.monotonic() - call_time)
        time.sleep(0.01)
    election_count = cluster.count_elections() - initial_election_count
    result = (
        f"3 listings of 50,000 names took {time.monotonic() - start_time:.1f} s (exit status {listing.poll()}), "
        f"stalled an unrelated call for {max_latency:.1f} s and caused {election_count} elections"
    )
    log(result)
    return [result] if listing.poll() is None or election_count >= 3 or max_latency > 3 else []


run_test(check_promise)
