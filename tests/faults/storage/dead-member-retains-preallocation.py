"""With one follower down, overwriting one small file must not give ENOSPC while over 1/8 of the disk is available."""
# Properties: seconds=170
import contextlib
import ctypes
import errno
import os
import time

from harness import IS_CONTROL, MIB, Cluster, log, run_test

DISK_MIB, STORED_MIB, FILE_SIZE, WRITE_COUNT, ROUND_COUNT = 1024, 770, 128 * 1024, 13, 60


def get_available_mib(client):
    status = (ctypes.c_ulong * 32)()
    client.statvfs(status)
    return status[1] * status[4] // MIB  # f_frsize * f_bavail


def get_segment_mib(cluster, name):
    block_count = 0
    for entry in os.scandir(f"{cluster[name].data_directory}/segments"):
        with contextlib.suppress(FileNotFoundError):  # The server may have freed the segment.
            block_count += entry.stat().st_blocks
    return block_count * 512 // MIB


def test_overwrites():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity=f"{DISK_MIB}MiB")
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    for index in range(STORED_MIB):
        client.publish_file(f"/stored-{index}", os.urandom(MIB))
    time.sleep(5)
    leader = cluster.get_leader()
    if not IS_CONTROL:
        cluster[next(name for name in cluster.server_names if name != leader)].stop()
    failure_count = 0
    for round_index in range(ROUND_COUNT):
        file = client.open_file("/checkpoint", os.O_WRONLY | os.O_CREAT)
        try:
            for _ in range(WRITE_COUNT):
                client.library.pwrite(file, os.urandom(FILE_SIZE), FILE_SIZE, 0)
                client.library.fsync(file)
            client.library.close(file)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            log(error)
            failure_count += 1
        time.sleep(2.2)
        available_mib = get_available_mib(client)
        log(
            (
                f"written_mib={(round_index + 1 - failure_count) * WRITE_COUNT * FILE_SIZE // MIB} "
                f"df_available_mib={available_mib}"
            ),
            f"leader_segment_mib={get_segment_mib(cluster, leader)}",
        )
        if failure_count == 2:
            break
    if failure_count:
        return (
            f"{failure_count} overwrites failed with ENOSPC at df_available_mib={available_mib}, "
            f"although the retained log may take only {DISK_MIB // 8} MiB"
        )


run_test(test_overwrites)
