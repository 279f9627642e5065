"""Drains a small set into one that just has room for it. A job writes 8 MB while the destination is paused for about
1.3 s.

With --control, the destination is not paused.
"""
import ctypes
import os
import signal
import time

# Properties: seconds=110
from harness import IS_CONTROL, Cluster, SetupError, log, require, run_test, wait_until


def find_directory_on_set(cluster, client, set_id):
    for index in range(100):
        path = f"/set{set_id}-{index}"
        require(
            client.mkdir(path, 0o755) == 0 and client.publish_file(path + "/file", b"content") == 0, "publish failed"
        )
        if cluster.run_admin("locate", path + "/file", is_quiet=True).stdout.splitlines()[-1].split()[-4] == str(
            set_id
        ):
            return path
    raise SetupError(f"no directory was placed on set {set_id}")


def check_promise():
    cluster = Cluster(capacity="64MiB")
    cluster.create_volume(6)
    client = cluster.connect_client()
    source_directory, destination_directory = (find_directory_on_set(cluster, client, set_id) for set_id in (1, 2))
    paths = [f"{destination_directory}/large{index}" for index in range(56)]
    require(all(client.publish_file(path, b"") == 0 for path in paths), "create failed")
    require(all(client.write_file(path, bytes(1 << 20)) == 0 for path in paths), "write failed")
    require(client.publish_file(source_directory + "/input", bytes(1_500)) == 0, "publish failed")
    destination = [cluster[name] for name in cluster.get_set(2)["servers"]]
    output_files = [ctypes.c_void_p() for _ in range(8)]
    for index, file in enumerate(output_files):
        path = f"{source_directory}/output{index}".encode()
        require(client.open(path, os.O_WRONLY | os.O_CREAT | os.O_SYNC, 0o644, ctypes.byref(file)) == 0, "open failed")
    time.sleep(20)  # Unused read leases end. A recall would make the source send one more batch before its handoff.

    # The limit makes the source sleep after each batch of its scan, so that the pause can follow the last one.
    cluster.run_checked("rebalance", "limit", "300")
    if cluster.run_admin("drain-set", 1).returncode != 0:
        return None
    get_request_counts = lambda: cluster.get_counters()["request_counts"]
    require(wait_until(lambda: get_request_counts().get("import_batch"), 60), "the move did not start")
    for node in [] if IS_CONTROL else destination:
        node.process.send_signal(signal.SIGSTOP)
    cluster.run_checked("rebalance", "limit", 0)
    time.sleep(0.8)
    log(
        "results of the job's writes:",
        [client.library.pwrite(file, bytes(1_000_000), 1_000_000, 0) for file in output_files],
    )
    time.sleep(0.3)
    for node in destination:
        node.process.send_signal(signal.SIGCONT)

    time.sleep(10)
    cluster.start_servers(3)
    cluster.run_checked("add-servers", "s7", "s8", "s9")
    cluster.run_admin("drain-set", 1, "--cancel", is_quiet=True)
    cluster.run_admin("rebalance", "wait", "--timeout", "30s", is_quiet=True)
    client = cluster.connect_client()
    results = [client.list_directory("/")[0], client.read_file(source_directory + "/input"), client.unlink(paths[0])]
    errors = [os.strerror(-result) if isinstance(result, int) and result < 0 else None for result in results]
    log("errors of a listing of /, a read on set 1 and an unlink on set 2:", errors)
    cluster.run_admin("status", "--check")
    if any(errors):
        cluster.run_admin("fsck", "--request-timeout", "3s")
        return "every server runs, but the moved slots have no owner, and no file can be read or removed"


run_test(check_promise)
