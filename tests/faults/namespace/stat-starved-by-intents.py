"""Jobs rename finished directories to somewhere below /results. stat, ls and chmod of /results must still return."""
# Properties: seconds=70 cores=4 variant=rmdir
import itertools
import multiprocessing
import sys
import threading
import time

from harness import IS_CONTROL, LocalCluster, log, run_test

CLIENT_COUNT = 8
THREAD_COUNT = 16
USES_RMDIR = "--rmdir" in sys.argv


def run_job(client, job_id, counter):
    root = "/other" if IS_CONTROL else "/results"
    assert client.mkdir(f"/jobs/{job_id}", 0o755) == 0
    assert client.mkdir(f"{root}/project/{job_id}", 0o755) == 0
    for index in itertools.count():
        if USES_RMDIR:
            assert client.mkdir(f"{root}/{job_id}", 0o755) == 0
            assert client.rmdir(f"{root}/{job_id}") == 0
        else:
            assert client.mkdir(f"/jobs/{job_id}/output", 0o755) == 0
            assert client.rename(f"/jobs/{job_id}/output", f"{root}/project/{job_id}/{index}", 0) == 0
        counter.value += 1


def run_client(cluster, client_index, counter):
    client = cluster.connect_client()
    for index in range(THREAD_COUNT * (2 if USES_RMDIR else 1)):
        threading.Thread(target=run_job, args=(client, f"{client_index}-{index}", counter), daemon=True).start()
    time.sleep(150)


def check_promise():
    cluster = LocalCluster(9, memory="32MiB", capacity="1GiB")
    start, counter = multiprocessing.Event(), multiprocessing.RawValue("q")
    # With --rmdir, fewer than 8 clients keep /results narrow.
    for index in range(CLIENT_COUNT // (2 if USES_RMDIR else 1)):
        multiprocessing.Process(target=lambda: start.wait() and run_client(cluster, index, counter)).start()
    client = cluster.connect_client("20s")
    for path in "/jobs", "/results", "/results/project", "/other", "/other/project":
        assert client.mkdir(path, 0o755) == 0
    start.set()
    time.sleep(4)
    calls = {
        "stat": lambda: client.stat_path("/results")[0],
        "listing": lambda: client.list_directory("/results")[0],
        "chmod": lambda: client.chmod("/results", 0o775),
    }
    failures = []
    for name, call in calls.items():
        start_time, start_count = time.monotonic(), counter.value
        result = call()
        duration = time.monotonic() - start_time
        log(
            f"{name} of /results: result={result} duration={duration:.2f} s",
            f"({counter.value - start_count} iterations of the jobs meanwhile)",
        )
        if result != 0 or duration > 10:
            failures.append(name)
    if failures:
        return (
            f"without a fault, {', '.join(failures)} of /results waited over 10 s or timed out:"
            f" {client.library.get_last_error()}"
        )


run_test(check_promise)
