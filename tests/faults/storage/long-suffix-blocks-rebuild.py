"""A former leader with many uncommitted entries must be rebuilt, also on a disk that cannot hold two states."""
# Properties: seconds=100 needs=loop
import multiprocessing
import os
import random
import threading
import time

from harness import IS_CONTROL, MIB, Client, Cluster, log, require_timing, run_test, set_drop_rules

DISK_MIB, STORED_MIB, REQUEST_COUNT = 256, 130, 400
JOB_GROUP_ID = 7000  # A client on the leader's side of the partition.


def send_requests(config_path, is_ready):
    os.setgid(JOB_GROUP_ID)
    client = Client(config_path, raises_errors=True)

    def publish_status(path):
        for _ in range(200):
            client.publish_file(path, b"x")
            time.sleep(random.uniform(0, 0.2))

    for index in range(REQUEST_COUNT):
        threading.Thread(target=publish_status, args=(f"/job-{index}",)).start()
    is_ready.set()


def test_rebuild():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, DISK_MIB)
    cluster.create_volume(3)
    is_ready = multiprocessing.Event()
    job = multiprocessing.Process(target=send_requests, args=(cluster.client_config, is_ready))
    job.start()
    try:
        client = cluster.connect_client(raises_errors=True)
        for index in range(STORED_MIB):
            client.publish_file(f"/stored-{index}", os.urandom(MIB))
        assert is_ready.wait(30)
        if IS_CONTROL:
            job.kill()
        time.sleep(2)
        leader = cluster.get_leader()
        leader_port = cluster[leader].port
        ports = [cluster[name].port for name in cluster.server_names if name != leader]
        pairs = [pair for port in ports for pair in ((leader_port, port), (port, leader_port), (JOB_GROUP_ID, port))]
        set_drop_rules(*(f"meta skgid {group_id} tcp dport {port}" for group_id, port in pairs))
        time.sleep(1)
    finally:
        job.kill()
    cluster[leader].stop()
    file = client.open_file("/stored-0", os.O_WRONLY)
    for _ in range(60):
        client.library.pwrite(file, os.urandom(MIB), MIB, 0)
        client.library.fsync(file)
        time.sleep(0.1)
    client.library.close(file)
    time.sleep(3)
    set_drop_rules()
    time.sleep(1)
    cluster[leader].start()
    time.sleep(5)
    is_healthy = cluster.wait_until_healthy(60)
    lines = cluster[leader].read_log().splitlines()
    require_timing(any("rebuilding" in line for line in lines), "the former leader needed no rebuild")
    log("\n".join(lines[-3:]))
    if not is_healthy:
        return (
            "the former leader is not rebuilt after 65 s:"
            f" failed_attempt_count={sum('rebuild failed' in line for line in lines)}"
        )


run_test(test_rebuild)
