"""A set hands its slots to a full destination. Existing files must stay readable and removable."""
# Properties: seconds=100
import errno
import os
import threading
import time

from harness import IS_CONTROL, MIB, LocalCluster, log, make_directory_on_set, require_timing, run_shoal, run_test

# The destination keeps room for the moved records, but not for the content of the status file.
SPARE_SIZE, STATUS_SIZE = 48_000, 100_000


def rewrite_status_file(client, path, stop):
    """Repeats what `echo running > path` does."""
    while not stop.is_set():
        try:
            file = client.open_file(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        except OSError:
            return
        client.library.pwrite(file, bytes(STATUS_SIZE), STATUS_SIZE, 0)
        client.library.close(file)


def run_attempt(cluster):
    """Returns whether the drain finished, and the broken promise if any."""
    client = cluster.connect_client("20s")
    source_id = cluster.locate_path("/")["inode"]["set_id"]
    destination_id = 3 - source_id
    job_directory = make_directory_on_set(cluster, client, "job", source_id)
    output_directory = make_directory_on_set(cluster, client, "output", destination_id)
    flags = os.O_WRONLY | os.O_CREAT | os.O_SYNC
    outputs = [client.open_file(f"{output_directory}/{index}", flags) for index in range(200)]
    assert client.library.pwrite(outputs[0], bytes(SPARE_SIZE), SPARE_SIZE, 0) == SPARE_SIZE
    for index in range(100):
        assert client.publish_file(f"{job_directory}/input{index}", bytes(1000) if index < 10 else b"") == 0
    # The rate limit stands in for the hours that the drain of a real set takes. A move copies file content
    # first, so the destination fills while inodes and entries are copied.
    cluster.run_checked("rebalance", "limit", "300")
    cluster.run_checked("drain-set", source_id)
    time.sleep(2)

    size = MIB
    for file in outputs[1:30] if IS_CONTROL else outputs[1:]:
        if size >= 1024 and client.library.pwrite(file, os.urandom(size), size, 0) == -errno.ENOSPC:
            size //= 4
    for file in outputs:
        client.library.close(file)
    assert client.truncate(output_directory + "/0", 0) == 0
    log("the job has written its outputs:", cluster.describe_sets())
    stop = threading.Event()
    threading.Thread(target=rewrite_status_file, args=(client, job_directory + "/status", stop), daemon=True).start()
    cluster.run_checked("rebalance", "limit", 0)
    is_balanced = cluster.wait_for_balance(20)
    stop.set()
    log(f"balanced={is_balanced}:", cluster.describe_sets())

    if is_balanced:
        return True, None
    other = cluster.connect_client("10s")
    log("stat /:", other.stat_path("/")[0], other.library.get_last_error())
    cluster.run_admin("drain-set", source_id, "--cancel")
    cluster.add_servers(6)
    is_balanced = cluster.wait_for_balance(20)
    status = cluster.get_status()
    log(
        f"after cancelling the drain and adding two sets: balanced={is_balanced} health={status['health']}",
        f"warnings={status['warnings']}",
        cluster.describe_sets(),
    )
    results = {"stat /": other.stat_path("/")[0], "unlink of an output": other.unlink(output_directory + "/0")}
    if any(results.values()):
        return False, f"every server runs, but the volume is unavailable: {results}: {other.library.get_last_error()}"
    return False, None


def check_promise():
    """A write must fall between the last copied batch and the handoff, as it does in most attempts."""
    handoff_count = 0
    for index in range(5):
        cluster = LocalCluster(6, name=f"cluster{index}", memory="32MiB", capacity="64MiB")
        is_drained, failure = run_attempt(cluster)
        if failure:
            return failure
        handoff_count += is_drained
        run_shoal("cluster", "down", cluster.directory)
    require_timing(handoff_count > 0, "no attempt reached its handoff")


run_test(check_promise)
