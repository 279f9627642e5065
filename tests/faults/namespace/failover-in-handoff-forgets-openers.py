"""The source's leader is killed during a handoff. An open unlinked file must survive a client pause of 10 s."""
# Properties: seconds=30
import ctypes
import multiprocessing
import os
import signal
import time

from harness import (
    IS_CONTROL,
    MIB,
    LocalCluster,
    intercept_link,
    log,
    make_directory_on_set,
    require_timing,
    run_test,
    start_thread,
)

PAUSE_DURATION_S = 10
CONTENT = os.urandom(2 * MIB)


def hold_file(cluster, pipe):
    client, buffer = cluster.connect_client(), ctypes.create_string_buffer(len(CONTENT))
    file = client.open_file(pipe.recv(), os.O_RDONLY)
    pipe.send("opened")
    pipe.recv()
    pipe.send((client.library.pread(file, buffer, len(CONTENT), 0), buffer.raw == CONTENT))


def check_promise():
    cluster = LocalCluster(6, memory="32MiB", capacity="1GiB", replacement_delay="10m")
    pipe, holder_pipe = multiprocessing.Pipe()
    holder = multiprocessing.Process(target=hold_file, args=(cluster, holder_pipe))
    holder.start()
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    link = intercept_link(cluster, source_id, destination_id)
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", source_id)
    assert client.publish_file(directory + "/file", CONTENT) == 0
    pipe.send(directory + "/file")
    pipe.recv()

    probe_file, reply_times = client.open_file(directory + "/probe", os.O_RDWR | os.O_CREAT), [time.monotonic()]

    def probe_moving_slots():
        while client.library.ftruncate(probe_file, 100) == 0:
            reply_times.append(time.monotonic())
            time.sleep(0.02)

    start_thread(probe_moving_slots)
    # The link only delays the last batch, so that the kill falls within the handoff.
    link.delay_s = 0.3
    cluster.run_checked("drain-set", source_id)
    deadline = time.monotonic() + 90
    while (silence_s := time.monotonic() - reply_times[-1]) < 2:
        require_timing(time.monotonic() < deadline, "the handoff was not observed")
        link.is_up.set() if silence_s < 0.2 else link.is_up.clear()
        time.sleep(0.005)
    if not IS_CONTROL:
        os.kill(cluster.get_pid(cluster.get_sets()[source_id]["leader"]), signal.SIGKILL)
    os.kill(holder.pid, signal.SIGSTOP)
    pause_time = time.monotonic()
    link.delay_s = 0
    link.is_up.set()
    assert client.unlink(directory + "/file") == 0
    log(f"another client has unlinked the file, {time.monotonic() - pause_time:.1f} s into the pause")
    time.sleep(max(0, pause_time + PAUSE_DURATION_S - time.monotonic()))
    os.kill(holder.pid, signal.SIGCONT)
    duration = time.monotonic() - pause_time
    require_timing(duration < 15, f"the pause lasted {duration:.1f} s")
    pipe.send("read")
    result, is_equal = pipe.recv()
    if not is_equal:
        return f"the open file was freed during a pause of {duration:.0f} s: pread returns {result}"


run_test(check_promise)
