"""A set fails while jobs rename directories far below /results. Calls on /results need none of its records."""
# Properties: seconds=80
import itertools
import os
import signal
import threading
import time

from harness import IS_CONTROL, LocalCluster, log, run_test


def check_promise():
    cluster = LocalCluster(6, memory="32MiB", capacity="1GiB", replacement_delay="10m")
    job_client, client = cluster.connect_client(), cluster.connect_client("30s")
    healthy_id = cluster.locate_path("/")["inode"]["set_id"]
    failed_id = 3 - healthy_id

    def make_directory(path, set_id):
        while job_client.mkdir(path, 0o755) == 0 and cluster.locate_path(path)["inode"]["set_id"] != set_id:
            assert job_client.rmdir(path) == 0

    for path in "/jobs", "/jobs/output", "/results", "/results/project":
        make_directory(path, healthy_id)
    make_directory("/results/project/run", failed_id)

    def rename_directories(job_index):
        for index in itertools.count():
            source = f"/jobs/output/{job_index}"
            job_client.publish_file(source) if IS_CONTROL else job_client.mkdir(source, 0o755)
            job_client.rename(source, f"/results/project/run/{job_index}-{index}", 0)

    pids = [cluster.get_pid(name) for name in cluster.get_sets()[failed_id]["servers"]]
    for job_index in range(32):
        threading.Thread(target=rename_directories, args=(job_index,), daemon=True).start()
    time.sleep(0.3)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    time.sleep(5)
    assert not cluster.locate_path("/results")["wide_directory"]
    results = {}
    for name, call in {
        "listing": lambda: client.list_directory("/results")[0],
        "chmod": lambda: client.chmod("/results", 0o775),
    }.items():
        start_time = time.monotonic()
        results[name] = call()
        log(f"{name} of /results: result={results[name]} duration={time.monotonic() - start_time:.1f} s")
    if any(results.values()):
        return f"/results and its entry are on set {healthy_id}, but calls on it wait for set {failed_id}: {results}"


run_test(check_promise)
