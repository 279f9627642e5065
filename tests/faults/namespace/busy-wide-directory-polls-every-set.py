"""Six mounts publish into 8 wide directories on 12 sets, so that each path needs its directory's times. That must cost
about as many requests as other publishes do. Those mounts run in PID namespaces of their own, and so cannot see the
calls. With --makedirs they can, but each publish begins with os.makedirs(exist_ok=True), which calls stat.
With --control, neither applies.
"""
# Properties: seconds=25 variant=makedirs
import concurrent.futures
import itertools
import os
import sys
import time

from harness import IS_CONTROL, Cluster, log, make_content, read_file, require, run_test

SET_COUNT, MOUNT_COUNT, DIRECTORY_COUNT = 12, 6, 8
PHASE_SECONDS = 5
MAX_REQUEST_RATIO = 2.5
file_numbers = itertools.count()


def count_requests(cluster):
    return sum(sum(server["request_counts"].values()) for server in cluster.get_counters()["servers"])


def publish_repeatedly(mount_path, calls_makedirs):
    durations, deadline = [], time.monotonic() + PHASE_SECONDS
    while (start_time := time.monotonic()) < deadline:
        directory = f"{mount_path}/project-{len(durations) % DIRECTORY_COUNT}"
        path = f"{directory}/output-{next(file_numbers)}"
        if calls_makedirs:
            os.makedirs(directory, exist_ok=True)
        descriptor = os.open(path + ".tmp", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, make_content(path, 4096))
        os.fsync(descriptor)
        os.close(descriptor)
        os.rename(path + ".tmp", path)
        durations.append(1000 * (time.monotonic() - start_time))
        time.sleep(0.03)
    require(read_file(path) == make_content(path, 4096), f"{path} has wrong content")
    return durations


def measure_phase(cluster, label, mount_paths, calls_makedirs):
    """Returns the server requests for each publish."""
    first_request_count = count_requests(cluster)
    with concurrent.futures.ThreadPoolExecutor(MOUNT_COUNT) as executor:
        durations = sorted(sum(executor.map(publish_repeatedly, mount_paths, itertools.repeat(calls_makedirs)), []))
    request_count = (count_requests(cluster) - first_request_count) / len(durations)
    median, percentile = durations[len(durations) // 2], durations[len(durations) * 99 // 100]
    log(f"{label}: {request_count:.1f} requests for each publish, p50 {median:.0f} ms, p99 {percentile:.0f} ms")
    return request_count


def check_request_count():
    cluster = Cluster("5m")
    cluster.start_store()
    cluster.start_servers(3 * SET_COUNT)
    cluster.run_checked("create-volume", "--always-wide")
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    calls_makedirs = "--makedirs" in sys.argv and not IS_CONTROL
    prefix = [] if IS_CONTROL or calls_makedirs else ["unshare", "-p", "-f"]
    plain_paths = [cluster.mount_volume() for _ in range(MOUNT_COUNT)]
    trigger_paths = [cluster.mount_volume(prefix=prefix) for _ in range(MOUNT_COUNT)]
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{plain_paths[0]}/project-{index}")
    plain_count = measure_phase(cluster, "plain", plain_paths, False)
    trigger_count = measure_phase(cluster, "trigger", trigger_paths, calls_makedirs)
    return trigger_count > MAX_REQUEST_RATIO * plain_count and f"a publish costs {trigger_count:.1f} requests"


run_test(check_request_count)
