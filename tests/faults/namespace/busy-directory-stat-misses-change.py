"""A mount and a library client change a wide directory. Each fstat that follows the client's acknowledged create must
give a later mtime than the one before it. It must not give an earlier one than has returned on another mount, or on
the same mount beside a second caller. With --control, the directory is narrow.
"""
# Properties: seconds=15
import multiprocessing
import os
import time

from harness import IS_CONTROL, LocalCluster, run_test, write_file

ROUND_COUNT = 2000


def poll_directory(descriptor):
    while True:
        os.fstat(descriptor)


def check_times():
    cluster = LocalCluster(6, widening_threshold=16384 if IS_CONTROL else 32)
    local_path, remote_path = (cluster.mount_volume() + "/directory" for _ in range(2))
    os.mkdir(local_path)
    for index in range(100):
        write_file(f"{local_path}/old{index}", b"")
    time.sleep(3)
    local, remote = os.open(local_path, os.O_RDONLY), os.open(remote_path, os.O_RDONLY)
    multiprocessing.Process(target=poll_directory, args=(local,), daemon=True).start()
    client = cluster.connect_client(raises_errors=True)
    miss_count = remote_reversal_count = local_reversal_count = 0
    for index in range(ROUND_COUNT):
        os.mkdir(f"local{index}", dir_fd=local)
        times = [os.fstat(local).st_mtime_ns for _ in range(4)]
        client.mkdir(f"/directory/remote{index}", 0o755)
        remote_time, local_time = os.fstat(remote).st_mtime_ns, os.fstat(local).st_mtime_ns
        miss_count += local_time == times[-1]
        remote_reversal_count += local_time < remote_time
        local_reversal_count += times != sorted(times)
    return (miss_count or remote_reversal_count or local_reversal_count) and (
        f"of {ROUND_COUNT} rounds, {miss_count} gave the same mtime after a create, {remote_reversal_count} went back "
        f"between two mounts, and {local_reversal_count} went back in one thread"
    )


run_test(check_times)
