"""A job fills the volume while a rebalance runs. The administrator then adds more servers.

With --control, the first rebalance ends before the job starts.
"""
import time

# Properties: seconds=110
from harness import IS_CONTROL, Cluster, log, make_content, require, require_timing, run_test, wait_until

FILE_SIZE = 256 * 1024
DIRECTORY_COUNT = 300


def check_promise():
    cluster = Cluster(capacity="96MiB")
    cluster.create_volume(3)
    client = cluster.connect_client()
    for index in range(DIRECTORY_COUNT):
        require(client.mkdir(f"/d{index}", 0o755) == 0, "mkdir failed")
    paths = []

    def publish_next_file():
        path = f"/d{len(paths) % DIRECTORY_COUNT}/f{len(paths)}"
        paths.append(path)
        return client.publish_file(path, make_content(path, FILE_SIZE))

    require(all(publish_next_file() == 0 for _ in range(310)), "publish failed")  # 80% of set 1.
    time.sleep(3)
    # The limits stand for a copy that takes hours.
    cluster.run_checked("rebalance", "limit", "2MiB")
    cluster.start_servers(3)
    cluster.run_checked("add-servers")
    require(wait_until(lambda: cluster.get_set(2)["slot_count"] > 0, 60), "the first move did not finish")
    require_timing(not cluster.get_status()["balanced"], "the rebalance ended too early")
    if IS_CONTROL:
        cluster.run_checked("rebalance", "wait", "--timeout", "60s")
    cluster.run_checked("rebalance", "limit", "100KiB")
    require(any(publish_next_file() == -28 for _ in range(1000)), "the volume did not fill")
    log("the job got ENOSPC after", len(paths), "files")

    cluster.run_checked("rebalance", "limit", 0)
    cluster.start_servers(6)
    cluster.run_checked("add-servers")
    result = cluster.run_admin("rebalance", "wait", "--timeout", "75s", is_quiet=True)
    log(result.stdout.splitlines()[-1])
    cluster.run_admin("status")
    results = [publish_next_file() for _ in range(10)]
    log("results of 10 publishes:", results)
    if result.returncode != 0:
        return (
            f"two empty sets were added, but the rebalance makes no progress, and {results.count(-28)} of 10 publishes"
            " give ENOSPC"
        )


run_test(check_promise)
