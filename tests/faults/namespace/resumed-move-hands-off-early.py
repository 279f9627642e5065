"""A move is paused while it sends changes, and resumed later. Its slots must serve while it catches up."""
# Properties: seconds=70
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, intercept_link, log, make_directory_on_set, run_test, start_thread


def write_files(client, prefix, count, content):
    for index in range(count):
        assert client.publish_file(f"{prefix}{index}", content) == 0


def check_promise():
    cluster = LocalCluster(6, capacity="1GiB", replacement_delay="10m")
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    link = intercept_link(cluster, source_id, destination_id)
    # The link's speed and request_timeout are scaled down with the data.
    link.bytes_per_second = 6 * MIB
    client, content = cluster.connect_client("15s"), os.urandom(MIB)
    directory = make_directory_on_set(cluster, client, "directory", source_id)
    write_files(client, directory + "/old", 1500, b"")

    # The rate limit prolongs the first copy, so that files are written during it.
    cluster.run_checked("rebalance", "limit", "8KiB")
    cluster.run_checked("drain-set", source_id)
    time.sleep(2)
    write_files(client, directory + "/during-copy", 40, content)
    if not IS_CONTROL:
        cluster.run_checked("rebalance", "limit", 0)
        deadline = time.monotonic() + 30
        while link.byte_count < 10 * MIB:
            assert time.monotonic() < deadline, "the move sends no changes"
            time.sleep(0.05)
    cluster.run_checked("rebalance", "pause")
    time.sleep(2)
    cluster.run_checked("rebalance", "limit", 0)
    write_files(client, directory + "/during-pause", 220, content)

    calls = []

    def look_up_files():
        while True:
            start_time = time.monotonic()
            result = client.stat_path(f"{directory}/old{len(calls) % 1500}")[0]
            calls.append((time.monotonic() - start_time, result))
            time.sleep(0.2)

    start_thread(look_up_files)
    log("resuming the rebalance; no client writes any more")
    cluster.run_checked("rebalance", "resume")
    assert cluster.wait_for_balance(120)
    time.sleep(2)
    stall_s = sum(duration for duration, _ in calls if duration > 2)
    errors = [result for _, result in calls if result != 0]
    log(f"balanced; longest stat: {max(calls)[0]:.1f} s; errors: {errors}")
    if errors or max(calls)[0] > 8:
        return f"the slots were unavailable for {stall_s:.0f} s without a fault; stat returned {errors}"


run_test(check_promise)
