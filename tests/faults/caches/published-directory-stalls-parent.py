"""A mount fills directories and publishes each by a rename. It must not let the kernel cache their dentries.

The next holder of the parent's lock would wait for the renamed dentry's timeout. The test counts LOOKUP requests, which
do not depend on the machine's load. With --control, each directory has too few walks to be cached.
"""
# Properties: seconds=10 linux=6.6
import os
import re
import time
import urllib.request

from harness import IS_CONTROL, LocalCluster, require_timing, run_test

METRICS_ADDRESS = "127.0.0.1:9200"
COOLDOWN_SECONDS = 5
ROUND_COUNT = 5
WALK_COUNT = 5 if IS_CONTROL else 300


def count_lookups():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{METRICS_ADDRESS}/metrics", timeout=30).read().decode()
    return int(re.search(r'shoal_mount_request_duration_seconds_count\{operation="lookup"\} (\d+)', text)[1])


def check_publishes():
    root = LocalCluster(3).mount_volume(options=f"metrics_address={METRICS_ADDRESS}")
    os.makedirs(root + "/outputs/temporary")
    os.chdir(root + "/outputs")
    for index in range(ROUND_COUNT):
        rename_time = time.monotonic()
        os.rename("temporary", str(index))
        os.mkdir("temporary")
        initial_count = count_lookups()
        for _ in range(WALK_COUNT):
            os.stat("temporary")
            time.sleep(0.002)
        if (lookup_count := count_lookups() - initial_count) < WALK_COUNT:
            require_timing(time.monotonic() - rename_time < COOLDOWN_SECONDS, f"round {index} outlasted the cooldown")
            return f"{WALK_COUNT} walks sent {lookup_count} LOOKUP requests in round {index}"


run_test(check_publishes)
