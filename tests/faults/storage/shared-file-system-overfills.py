"""After streaming writes have filled three servers that share a file system, removals must work and free space.

With --control, `capacity` divides the file system between the servers. With --threads, they use socket threads.
"""
import errno
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

# Properties: seconds=110 needs=loop variant=threads
from harness import IS_CONTROL, MIB, Client, Cluster, log, run_test, wait_until

# Even a loaded machine writes more than the reserve of this disk in one second.
DISK_MIB, ROUND_COUNT = 640, 5
# A write waits for its commit, so these decide the bytes in flight.
THREAD_COUNT, WRITE_SIZE = 16, 8 * MIB


def test_full_set():
    if "--threads" in sys.argv:
        os.environ["SHOAL_TEST_SOCKET_THREADS"] = "1"
    cluster = Cluster(request_timeout="5m", memory="256MiB", capacity="180MiB" if IS_CONTROL else None)
    cluster.create_disk("shared", DISK_MIB)
    cluster.disks.update(dict.fromkeys(("s1", "s2", "s3"), cluster.disks["shared"]))
    cluster.create_volume(3)
    config_path = cluster.write_client_config("20s")
    writer, content, error_names = Client(config_path, raises_errors=True), os.urandom(WRITE_SIZE), []

    def write_file(index):
        file = writer.open_file(f"/{index}", os.O_WRONLY | os.O_CREAT)
        try:
            for offset in range(0, DISK_MIB * MIB, WRITE_SIZE):
                writer.library.pwrite(file, content, WRITE_SIZE, offset)
        except OSError as error:
            error_names.append(errno.errorcode[error.errno])
        writer.library.close(file)

    def free_space():
        try:
            client = Client(config_path, raises_errors=True)
            for index in range(THREAD_COUNT):
                client.truncate(f"/{index}", 0)
        except OSError as error:
            log(error, f"health={cluster.get_status().get('health')} free_mib={cluster.get_free_mib('shared')}")
            return errno.errorcode[error.errno]
        return "success" if wait_until(lambda: cluster.get_free_mib("shared") > DISK_MIB // 4, 30) else "no space"

    for _ in range(ROUND_COUNT):
        error_names.clear()
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            for index in range(THREAD_COUNT):
                pool.submit(write_file, index)
        log(f"write errors={error_names} free_mib={cluster.get_free_mib('shared')}")
        if (result := free_space()) != "success":
            break
        time.sleep(3)
    else:
        return None
    for name in cluster.server_names:
        cluster[name].stop()
    for name in cluster.server_names:
        cluster[name].start()
    for _ in range(3):
        time.sleep(2)
        log("exit codes after the restart:", cluster.restart_exited_nodes())
    return f"truncating the files gives {result}; after a restart of all servers it gives {free_space()}"


run_test(test_full_set)
