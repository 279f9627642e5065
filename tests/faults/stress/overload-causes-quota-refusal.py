"""A write that fits once an unlinked file is freed gets no EDQUOT while an overload postpones that (docs/projects.md).

Trigger: two library sessions saturate a link of 1 Mbit/s, so the set counts as overloaded. The leader is new, so it
keeps an unlinked file for its grace period. With --control, there is no such load.
"""
# Properties: seconds=55
import concurrent.futures
import errno

from harness import IS_CONTROL, MIB, Cluster, create_client_namespace, log, require, run_test, start_thread

THREAD_COUNT, FILE_SIZE = 40, 60000
OBSERVATION_SECONDS = 46


def publish_repeatedly(client, path):
    for _ in range(100):
        client.publish_file(path, bytes(FILE_SIZE))


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/project", "--max-bytes", "1MiB")
    client = cluster.connect_client()
    require(client.publish_file("/project/old", bytes(MIB)) == 0, "shoal_publish failed")
    leader = cluster[cluster.get_leader()]
    leader.stop()
    leader.start()
    require(client.unlink("/project/old") == 0, "shoal_unlink failed")
    call = concurrent.futures.Future()
    start_thread(lambda: call.set_result(client.publish_file("/project/new", bytes(MIB))))
    create_client_namespace("1mbit").move_calling_thread()
    slow_clients = [cluster.connect_client() for _ in range(2)]
    for index in range(0 if IS_CONTROL else THREAD_COUNT):
        start_thread(publish_repeatedly, slow_clients[index % 2], f"/file-{index}")
    result = call.result() if concurrent.futures.wait([call], OBSERVATION_SECONDS).done else None
    log(f"{result=}")
    return bool(result) and f"the write gave {errno.errorcode[-result]}"


run_test(check_promise)
