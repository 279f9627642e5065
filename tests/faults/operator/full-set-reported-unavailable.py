"""A set is filled until ENOSPC, and a client then renames a file continuously.
The status must not call the set unavailable while every rename succeeds. With --control, the set is half full.
"""

# Properties: seconds=25
import collections
import time

from harness import IS_CONTROL, MIB, Cluster, log, require, require_timing, run_test, start_thread


def check_promise():
    cluster = Cluster(capacity="64MiB")
    cluster.create_volume(3)
    client = cluster.connect_client()
    require(client.publish_file("/name0") == 0, "publish failed")
    for size in (MIB,) if IS_CONTROL else (MIB, 65536):
        for index in range(32 if IS_CONTROL else 100):
            if client.publish_file(f"/file-{size}-{index}", bytes(size)) != 0:
                break
    calls = []

    def rename_repeatedly():
        for index in range(1_000_000):
            start_time = time.monotonic()
            result = client.rename(f"/name{index % 2}", f"/name{1 - index % 2}", 0)
            calls.append((result, time.monotonic() - start_time))

    start_thread(rename_repeatedly)
    health_counts, warnings = collections.Counter(), set()
    for _ in range(15):
        time.sleep(1)
        status = cluster.get_status()
        health_counts[status["health"]] += 1
        warnings.update(status["warnings"])
    results, durations = zip(*calls.copy())
    log(f"rename_count={len(results)} max_duration={max(durations):.3f} s {dict(health_counts)}")
    require_timing(not any(results) and max(durations) < 2 and sum(durations) > 12, "a rename failed or stalled")
    if set(health_counts) != {"healthy"}:
        return f"{len(results)} renames succeeded, but the health was {dict(health_counts)}: {sorted(warnings)}"


run_test(check_promise)
