"""A move sends a backlog of changes while a live client holds locks in its slots. No lock may expire.

With --control the outputs are written before the move, which then takes as long but has no backlog.
"""
# Properties: seconds=50
import fcntl
import os
import time

from harness import (
    IS_CONTROL,
    MIB,
    LocalCluster,
    intercept_link,
    log,
    make_directory_on_set,
    publish_files,
    require,
    run_test,
)

LOCK_COUNT = 500


def check_promise():
    cluster = LocalCluster(6, capacity="1GiB", replacement_delay="10m")
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    # The link's speed is scaled down with the data and LOCK_COUNT.
    intercept_link(cluster, source_id, destination_id).bytes_per_second = 4 * MIB
    holder, other = cluster.connect_client(), cluster.connect_client()
    directory = make_directory_on_set(cluster, other, "directory", source_id)
    paths = [f"{directory}/input{index}" for index in range(1500)]
    output_paths = [f"{directory}/output{index}" for index in range(120)]
    publish_files(other, paths, 0)
    files = [holder.open_file(path, os.O_RDWR) for path in paths[:LOCK_COUNT]]
    for file in files:
        require(holder.library.lock_file(file, fcntl.F_WRLCK, 0) == 0, "shoal_lock_file failed")
    cluster.run_checked("rebalance", "limit", "8KiB")  # Prolongs the first copy.
    if IS_CONTROL:
        publish_files(other, output_paths, MIB)
    cluster.run_checked("drain-set", source_id)
    time.sleep(2)
    if not IS_CONTROL:
        publish_files(other, output_paths, MIB)
    cluster.run_checked("rebalance", "limit", 0)
    require(cluster.wait_for_balance(120), "the move did not finish")

    def try_lock(path):
        return other.library.lock_file(other.open_file(path, os.O_RDWR), fcntl.F_WRLCK, 0) == 0

    lost_count = sum(map(try_lock, paths[:LOCK_COUNT]))
    error_count = sum(holder.library.write_range(file, b"x", 0) < 0 for file in files)
    log(f"lock_count={LOCK_COUNT} granted_to_other_client={lost_count} failed_holder_writes={error_count}")
    return lost_count or error_count


run_test(check_promise)
