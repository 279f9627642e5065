"""One name of a directory waits for a failed set. stat of the directory must still see each returned rmdir."""
# Properties: seconds=20
import itertools
import os
import signal
import threading
import time

from harness import IS_CONTROL, LocalCluster, log, run_test


def check_promise():
    cluster = LocalCluster(9, memory="32MiB", capacity="1GiB", replacement_delay="10m")
    job_client, remover, observer = (
        cluster.connect_client(),
        cluster.connect_client("30s"),
        cluster.connect_client("30s"),
    )
    healthy_id = cluster.locate_path("/")["inode"]["set_id"]
    failed_id, other_id = sorted({1, 2, 3} - {healthy_id})

    def make_directory(path, set_id):
        while job_client.mkdir(path, 0o755) == 0 and cluster.locate_path(path)["inode"]["set_id"] != set_id:
            assert job_client.rmdir(path) == 0

    make_directory("/jobs", healthy_id)
    make_directory("/done", failed_id)
    for index in range(30):
        make_directory(f"/jobs/directory{index}", other_id)

    def rename_files(job_index):
        for index in itertools.count():
            job_client.publish_file(f"/jobs/{job_index}")
            job_client.rename(f"/jobs/{job_index}", f"/done/{job_index}-{index}", 0)

    pids = [cluster.get_pid(name) for name in cluster.get_sets()[failed_id]["servers"]]
    for job_index in range(0 if IS_CONTROL else 4):
        threading.Thread(target=rename_files, args=(job_index,), daemon=True).start()
    time.sleep(0.1)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    assert observer.stat_path("/jobs")[2] == 32
    stale_count = 0
    for index in range(30):
        assert remover.rmdir(f"/jobs/directory{index}") == 0
        result, _, link_count, _ = observer.stat_path("/jobs")
        assert result == 0
        if link_count != 31 - index:
            stale_count += 1
            log(f"after rmdir {index}: st_nlink={link_count} expected={31 - index}")
    if stale_count:
        return f"{stale_count} of 30 stat calls missed an rmdir that had returned"


run_test(check_promise)
