"""A move finishes while the store is down, and its source then fails. An open unlinked file must survive.

With --control, the store stays up and records the move before the source fails.
With --striped, the file is one that the leader frees early, and the outage outlasts the 45 s of its recorded uses.
"""
# Properties: seconds=80 variant=striped
import multiprocessing
import os
import signal
import sys
import time

from harness import (IS_CONTROL, MIB, Cluster, get_call_result, log, make_directory_on_set, require_timing,
                     require_within, run_test)

IS_STRIPED = "--striped" in sys.argv
OUTAGE_DURATION_S = 60 if IS_STRIPED else 45


def hold_file(cluster, pipe):
    client, path = cluster.connect_client(), pipe.recv()
    file = client.open_file(path, os.O_RDWR)
    assert client.unlink(path) == 0
    pipe.send("unlinked")
    while not pipe.poll(0.5):
        assert client.publish_file(f"/contact{time.monotonic()}") == 0
    pipe.send(get_call_result(client.library.read_range, file, 4096))


def check_promise():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(6)
    pipe, holder_pipe = multiprocessing.Pipe()
    holder = multiprocessing.Process(target=hold_file, args=(cluster, holder_pipe))
    holder.start()
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    source_names, client = cluster.list_members(source_id), cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", source_id)
    for index in range(6):
        assert client.publish_file(f"{directory}/{index}", os.urandom(4096)) == 0
    if IS_STRIPED:
        assert client.truncate(f"{directory}/0".encode(), 2 * MIB) == 0
    pipe.send(directory + "/0")
    pipe.recv()

    cluster.run_checked("rebalance", "limit", "8KiB")
    cluster.run_checked("drain-set", source_id)
    cluster.wait_for_move_start()
    time.sleep(1)
    if not IS_CONTROL:
        cluster.stop_nodes("c1", "c2", "c3")
    # The pause only makes the source fail before the holder's next renewal, which is at most 4 s away.
    os.kill(holder.pid, signal.SIGSTOP)
    pause_time = time.monotonic()
    require_within(lambda: cluster.locate_path(directory)["inode"]["set_id"] == destination_id, 30, "the move")
    time.sleep(1)
    cluster.stop_nodes(*source_names)
    os.kill(holder.pid, signal.SIGCONT)
    require_timing(time.monotonic() - pause_time < 10, "the holder was paused for over 10 s")
    log(f"set {source_id} is down; the holder was paused for {time.monotonic() - pause_time:.1f} s")
    for name in [] if IS_CONTROL else ["c1", "c2", "c3"]:
        cluster[name].start()
    time.sleep(OUTAGE_DURATION_S - 10)
    log("stat of a moved directory by a new client:", cluster.connect_client("10s").stat_path(directory)[0])
    time.sleep(max(0, pause_time + OUTAGE_DURATION_S + 5 - time.monotonic()))
    cluster.run_admin("status")
    for name in source_names:
        cluster[name].start()
    assert cluster.wait_for_balance(40)
    pipe.send("read")
    if (result := pipe.recv()) != "success":
        return f"the open file was freed although its holder reached every running server: pread gives {result}"


run_test(check_promise)
