"""D3: a read fails with ETIMEDOUT only after its own request_timeout.

A sequential read starts read-ahead towards a set that is down. A later read joins that request, and gets its timeout.
With --control, no earlier read starts the read-ahead.
"""
# Properties: seconds=25
import os
import time

from harness import IS_CONTROL, MIB, Cluster, get_call_result, log, make_content, require, run_test, start_thread

REQUEST_TIMEOUT = 15
READ_SIZE = MIB // 2


def create_striped_file(cluster, client):
    """Returns the path of a file whose inode is on set 1, and whose second chunk is on set 2."""
    for path in (f"/file{index}" for index in range(100)):
        client.mkdir(path, 0o755)
        client.publish_file(path := path + "/data", make_content(path, 2 * MIB))
        location = cluster.locate_path(path)
        if location["inode"]["set_id"] == 1 and any(chunk["set_id"] == 2 for chunk in location["later_chunks"]):
            return path
    require(False, "no file has the expected placement")


def check_promise():
    cluster = Cluster(f"{REQUEST_TIMEOUT}s")
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    file = client.open_file(create_striped_file(cluster, client), os.O_RDONLY)
    names = cluster.list_members(2)
    cluster.stop_nodes(*names)
    for offset in () if IS_CONTROL else (0, READ_SIZE):
        client.library.read_range(file, READ_SIZE, offset)
    time.sleep(REQUEST_TIMEOUT - 1)

    def restart_set():
        time.sleep(3)
        for name in names:
            cluster[name].start()

    start_thread(restart_set)
    start_time = time.monotonic()
    result = get_call_result(client.library.read_range, file, READ_SIZE, MIB)
    log(f"shoal_pread: {result} after {time.monotonic() - start_time:.1f} s, request_timeout={REQUEST_TIMEOUT} s")
    return result != "success"


run_test(check_promise)
