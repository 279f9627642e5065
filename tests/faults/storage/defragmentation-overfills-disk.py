"""Strided writes to sparse files on a nearly full set may give ENOSPC, but removals must still work."""
# Properties: seconds=70 needs=loop
import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Client, Cluster, log, run_test

DISK_MIB, STORED_MIB = 256, 150
FILE_COUNT, CHUNK_COUNT, PASS_COUNT, RECORD_SIZE = 16, 8, 140, 100


def test_strided_writes():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=None)
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(name, DISK_MIB)
    cluster.create_volume(3)
    config_path = cluster.write_client_config("20s")
    client = Client(config_path, raises_errors=True)
    for index in range(STORED_MIB):
        client.publish_file(f"/stored-{index}", os.urandom(MIB))
    time.sleep(3)
    files = [client.open_file(f"/matrix-{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
    # The control run writes the same chunks whole, so it also fills the set.
    size = MIB if IS_CONTROL else RECORD_SIZE

    # A write waits for its commit, so each chunk needs its own thread for all rewrites to be concurrent.
    chunks = [(file, chunk_index) for file in files for chunk_index in range(CHUNK_COUNT)]

    def write_record(chunk, pass_index):
        file, chunk_index = chunk
        try:
            client.library.pwrite(file, os.urandom(size), size, chunk_index * MIB + pass_index * (MIB // PASS_COUNT))
            client.library.fsync(file)
            return "success"
        except OSError as error:
            return errno.errorcode[error.errno]

    with ThreadPoolExecutor(len(chunks)) as pool:
        for pass_index in range(PASS_COUNT):
            results = collections.Counter(pool.map(write_record, chunks, [pass_index] * len(chunks)))
            if set(results) != {"success"}:
                break
    log(
        f"pass_index={pass_index} results={dict(results)} "
        f"free_mib={[cluster.get_free_mib(n) for n in cluster.server_names]}"
    )

    def try_unlink(path):
        try:
            Client(config_path, raises_errors=True).unlink(path)
            return "success"
        except OSError as error:
            log(error, f"health={cluster.get_status().get('health')}")
            return errno.errorcode[error.errno]

    if (result := try_unlink("/stored-0")) == "success":
        return None
    for name in cluster.server_names:
        cluster[name].stop()
    for name in cluster.server_names:
        cluster[name].start()
    for _ in range(4):
        time.sleep(2)
        log("exit codes after the restart:", cluster.restart_exited_nodes())
    for name in cluster.server_names:
        log(name, cluster[name].read_log().splitlines()[-1][:200])
    return f"unlink gives {result}; after a restart of all servers it gives {try_unlink('/stored-1')}"


run_test(test_strided_writes)
