"""F4: a move waits for a member of its destination, and its source then cannot commit. An open unlinked file must
survive, because its holder reaches every running server.

With --control, the source is killed instead, so the destination notices that no renewal is redirected.
"""
# Properties: seconds=80
import multiprocessing
import os
import signal
import time

from harness import (IS_CONTROL, Cluster, format_set, get_call_result, log, require, require_timing,
                     require_within, run_test, set_drop_rules, start_thread)

STALL_DURATION_S = 48


def hold_files(cluster, pipe):
    client, paths = cluster.connect_client(), pipe.recv()
    files = [client.open_file(path, os.O_RDWR) for path in paths]
    assert all(client.unlink(path) == 0 for path in paths)
    pipe.send("unlinked")
    pipe.recv()
    pipe.send([get_call_result(client.library.read_range, file, 4096) for file in files])


def check_promise():
    cluster = Cluster(request_timeout="5m")
    source_names = ["s1", "s2", "s3"]
    cluster.create_volume(3)
    pipe, holder_pipe = multiprocessing.Pipe()
    holder = multiprocessing.Process(target=hold_files, args=(cluster, holder_pipe))
    holder.start()
    client, writer = cluster.connect_client(raises_errors=True), cluster.connect_client("1s")
    directories = [f"/directory{index}" for index in range(20)]
    for directory in directories:
        client.mkdir(directory, 0o755)
        client.publish_file(directory + "/scratch", os.urandom(4096))
        client.publish_file(directory + "/other", os.urandom(500_000))
    written_files = [writer.open_file(directory + "/other", os.O_RDWR) for directory in directories]
    pipe.send([directory + "/scratch" for directory in directories])
    pipe.recv()

    cluster.run_checked("rebalance", "limit", "256KiB")
    failed_member = cluster[cluster.start_servers(3)[0]]
    cluster.run_checked("add-servers")
    require_within(lambda: any(item.get("exported_bytes") for item in cluster.get_counters()["servers"]), 60, "a move")
    failed_member.stop()
    # The pause only makes the stall begin before the holder's next renewal, which is at most 4 s away.
    os.kill(holder.pid, signal.SIGSTOP)
    pause_time = time.monotonic()
    cluster.run_checked("rebalance", "limit", 0)
    require_within(
        lambda: any(cluster.locate_path(path)["inode"]["set_id"] == 2 for path in directories), 30, "the handoff"
    )
    if IS_CONTROL:
        cluster.stop_nodes(*source_names)
    else:
        ports = format_set(cluster[name].port for name in cluster.list_members(1)[1:])
        set_drop_rules(f"tcp dport {ports} meta length > 3000", hook="input")
    for file in written_files:
        start_thread(writer.library.write_range, file, bytes(8192), 0)
    time.sleep(1.5)
    os.kill(holder.pid, signal.SIGCONT)
    require_timing(time.monotonic() - pause_time < 12, "the holder was paused for over 12 s")
    log(f"the holder was paused for {time.monotonic() - pause_time:.1f} s")
    time.sleep(STALL_DURATION_S)
    cluster.run_admin("status")
    set_drop_rules()
    for name in source_names if IS_CONTROL else []:
        cluster[name].start()
    failed_member.start()
    require(cluster.wait_for_balance(40), "the growth did not finish")
    pipe.send("read")
    if errors := [result for result in pipe.recv() if result != "success"]:
        return f"{len(errors)} of {len(directories)} open unlinked files were freed: shoal_pread gives {errors[0]}"


run_test(check_promise)
