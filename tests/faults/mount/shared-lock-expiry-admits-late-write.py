"""A write under an expired shared lock replaces the synced write of the next, exclusive holder.

With --control, the first lock is exclusive.
"""
import fcntl
import os
import threading
import time

# Properties: seconds=40 timeout=150
from harness import IS_CONTROL, MIB, BridgedCluster, get_call_result, log, require, require_timing, run_test, wait_until


def check_late_write():
    cluster = BridgedCluster(6)
    mount, client = cluster.add_mount(), cluster.connect_client(raises_errors=True)
    library = client.library
    client.publish_file("/file", b"0" * (12 * MIB))
    inode_set_id = cluster.locate_path("/file")["inode"]["set_id"]
    chunk_set_id = 3 - inode_set_id
    members = {set_id: cluster.list_members(set_id) for set_id in (1, 2)}

    def block_sets(*set_ids):
        cluster.set_partition([mount.name], [name for set_id in set_ids for name in members[set_id]])

    file, results = client.open_file("/file", os.O_RDWR), []
    locked_descriptor = os.open(mount.path + "/file", os.O_RDONLY)
    fcntl.flock(locked_descriptor, fcntl.LOCK_EX if IS_CONTROL else fcntl.LOCK_SH)
    block_sets(chunk_set_id)
    for offset in range(MIB, 12 * MIB, MIB):
        descriptor = os.open(mount.path + "/file", os.O_WRONLY)
        writer = threading.Thread(
            target=lambda: results.append(get_call_result(os.pwrite, descriptor, b"late", offset))
        )
        writer.start()
        writer.join(1)
        if writer.is_alive():
            break
        os.close(descriptor)
        require(results[-1] == "success", f"the write at {offset=} gave {results[-1]}")
    require_timing(writer.is_alive(), f"no chunk is on set_id={chunk_set_id}")
    library.ftruncate(file, 12 * MIB - 1)
    library.read_range(file, 4, offset)
    block_sets(inode_set_id)  # The chunk's set refuses the first attempt.
    time.sleep(4)
    times = library.get_times(file)
    block_sets(chunk_set_id)
    require_timing(wait_until(lambda: library.get_times(file) != times, 8), "the writer did not reserve again")
    block_sets(1, 2)
    library.lock_file(file, fcntl.F_WRLCK, 60000)
    library.write_range(file, b"next", offset)
    library.fsync(file)
    log("the exclusive holder has written and synced", library.read_range(file, 4, offset))
    cluster.set_drop_rules()
    writer.join()
    content = library.read_range(file, 4, offset)
    log(f"the former holder's pwrite: {results[-1]}; the exclusive holder reads {content}")
    return content != b"next"


run_test(check_late_write)
