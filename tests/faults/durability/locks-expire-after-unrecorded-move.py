"""A move finishes while the store is down, and its source then fails. A live client must keep its lock.

With --control, the store stays up and records the move before the source fails.
"""
# Properties: seconds=45 timeout=120
import fcntl
import multiprocessing
import os
import signal
import time

from harness import (
    IS_CONTROL,
    Cluster,
    log,
    make_directory_on_set,
    publish_files,
    require,
    require_timing,
    require_within,
    run_test,
)


def hold_lock(cluster, pipe):
    client, path = cluster.connect_client(), pipe.recv()
    file = client.open_file(path, os.O_RDWR)
    pipe.send(client.library.lock_file(file, fcntl.F_WRLCK, 0))
    while not pipe.poll(0.5):
        assert client.publish_file(f"/contact{time.monotonic()}") == 0
    pipe.send(client.library.write_range(file, b"x", 0))


def check_promise():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(6)
    pipe, holder_pipe = multiprocessing.Pipe()
    holder = multiprocessing.Process(target=hold_lock, args=(cluster, holder_pipe), daemon=True)
    holder.start()
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    source_names, client = cluster.list_members(source_id), cluster.connect_client()
    store_names = [] if IS_CONTROL else ["c1", "c2", "c3"]
    directory = make_directory_on_set(cluster, client, "directory", source_id)
    publish_files(client, [f"{directory}/{index}" for index in range(6)])
    pipe.send(directory + "/0")
    require(pipe.recv() == 0, "shoal_lock_file failed")

    cluster.run_checked("rebalance", "limit", "8KiB")
    cluster.run_checked("drain-set", source_id)
    cluster.wait_for_move_start()
    time.sleep(1)
    cluster.stop_nodes(*store_names)
    # The pause only makes the source fail before the holder's next renewal, which is at most 3 s away.
    os.kill(holder.pid, signal.SIGSTOP)
    pause_time = time.monotonic()
    require_within(lambda: cluster.locate_path(directory)["inode"]["set_id"] == destination_id, 30, "the move")
    time.sleep(1)
    publish_files(client, [directory + "/new"])  # This client learns the new owner.
    cluster.stop_nodes(*source_names)
    os.kill(holder.pid, signal.SIGCONT)
    require_timing(time.monotonic() - pause_time < 8, "the holder was paused for over 8 s")
    for name in store_names:
        cluster[name].start()
    time.sleep(25)
    lock_result = client.library.lock_file(client.open_file(directory + "/0", os.O_RDWR), fcntl.F_WRLCK, 0)
    for name in source_names:
        cluster[name].start()
    require(cluster.wait_for_balance(40), "the move did not finish")
    pipe.send("write")
    write_result = pipe.recv()
    log(f"another client's lock returned {lock_result}; the holder's write returned {write_result}")
    return lock_result == 0 or write_result != 1


run_test(check_promise)
