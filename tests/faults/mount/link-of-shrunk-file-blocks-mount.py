"""A mount calls stat on a file, another mount rewrites it shorter, and the first links it into the mount's root.

The calls are sequential, and there is no fault. With --control the rewrite keeps the size.
With --stall the link must not wait for the timeout of the mount's own lookup either.
"""
# Properties: seconds=5 variant=stall
import os
import sys
import time

from harness import IS_CONTROL, LocalCluster, get_call_result, read_file, run_test, start_thread, wait_until, write_file

TIMEOUT_SECONDS = 20
STALL_SECONDS = 0.9


def check_link():
    cluster = LocalCluster(3)
    local, remote = cluster.mount_volume(), cluster.mount_volume()
    write_file(remote + "/directory/file", b"x" * 100)
    write_file(remote + "/other/file", b"x")
    os.stat(local + "/directory/file")
    expected_content = b"y" * (100 if IS_CONTROL else 10)
    with open(remote + "/directory/file", "wb") as file:
        file.write(expected_content)
    results, durations = {}, {}

    def record_result(function, *arguments):
        start_time = time.monotonic()
        result = get_call_result(function, *arguments)
        durations[function.__name__] = time.monotonic() - start_time
        results[function.__name__] = result

    start_thread(record_result, os.link, local + "/directory/file", local + "/link")
    time.sleep(0.5)
    start_thread(record_result, os.stat, local + "/other/file")
    start_thread(record_result, os.listdir, local)
    if not wait_until(lambda: len(results) == 3, TIMEOUT_SECONDS):
        return f"link, stat and listdir did not all return within {TIMEOUT_SECONDS} s: {results=}"
    if set(results.values()) != {"success"}:
        return f"a call failed: {results=}"
    content = read_file(local + "/link")
    if content != expected_content:
        return f"the link has {content=}, {expected_content=}"
    return "--stall" in sys.argv and durations["link"] > STALL_SECONDS and f"link took {durations['link']:.1f} s"


run_test(check_link)
