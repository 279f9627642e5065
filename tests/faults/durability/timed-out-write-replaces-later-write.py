"""A write of 128 KiB times out while its set commits nothing. Another client then overwrites its first bytes, and
syncs.

With --control, no other large writes fill the leader's bulk window.
"""
import os
import threading
import time

# Properties: seconds=10 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, require_timing, run_test


def check_promise():
    cluster = BridgedCluster(3)
    first, second, publisher = (
        cluster.connect_client("2s", raises_errors=True),
        cluster.connect_client(raises_errors=True),
        cluster.connect_client(raises_errors=True),
    )
    publisher.publish_file("/file", bytes(128 << 10))
    first.publish_file("/warm-up", bytes(128 << 10))
    first_file, second_file = first.open_file("/file", os.O_RDWR), second.open_file("/file", os.O_RDWR)
    time.sleep(2)

    leader, *followers = cluster.list_members()
    cluster.drop_large_packets(leader, followers)
    threads = [
        threading.Thread(target=publisher.publish_file, args=(f"/other{index}", bytes(1 << 20)))
        for index in range(0 if IS_CONTROL else 3)
    ]
    for thread in threads:
        thread.start()
    time.sleep(0.3)
    try:
        first.library.write_range(first_file, b"A" * (128 << 10), 0)
        is_replicated = any(b"A" * 1024 in segment for name in followers for segment in cluster[name].read_segments())
        require_timing(not is_replicated, "the set committed the first write before its timeout")
        return "the first write succeeded, although no follower has it"
    except TimeoutError as error:
        log("first write:", error)
    results = []
    threads.append(
        threading.Thread(
            target=lambda: results.extend(
                [second.library.write_range(second_file, b"B" * 8, 0), second.library.fsync(second_file)]
            )
        )
    )
    threads[-1].start()
    time.sleep(0.5)
    cluster.set_drop_rules()
    for thread in threads:
        thread.join()
    assert results == [8, 0], f"the second write failed: results={results}"
    time.sleep(2)
    content = publisher.library.read_range(publisher.open_file("/file", os.O_RDONLY), 12, 0)
    log(
        f"leader before={leader} after={cluster.list_members()[0]}; content after the second write and its fsync:"
        f" {content}"
    )
    return content[:8] != b"B" * 8


run_test(check_promise)
