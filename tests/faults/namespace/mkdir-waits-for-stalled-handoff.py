"""A set fails during its handoff. mkdir in a narrow directory of the other set must continue."""
# Properties: seconds=90
import os
import signal
import time

from harness import (
    IS_CONTROL,
    LocalCluster,
    intercept_link,
    log,
    make_directory_on_set,
    require_timing,
    run_test,
    start_thread,
)


def check_promise():
    cluster = LocalCluster(6, memory="32MiB", capacity="1GiB", replacement_delay="10m")
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    link = intercept_link(cluster, source_id, destination_id)
    client = cluster.connect_client("8s")
    directory = make_directory_on_set(cluster, client, "directory", source_id)
    probe_file, reply_times = client.open_file(directory + "/probe", os.O_RDWR | os.O_CREAT), [time.monotonic()]

    def probe_moving_slots():
        while client.library.ftruncate(probe_file, 100) == 0:
            reply_times.append(time.monotonic())
            time.sleep(0.02)

    start_thread(probe_moving_slots)
    # The link only delays the last batch, so that the kill falls within the handoff, or in the control before it.
    link.delay_s = 0.3
    if IS_CONTROL:
        link.is_up.clear()
    cluster.run_checked("drain-set", source_id)
    deadline = time.monotonic() + 60
    while not IS_CONTROL and (silence_s := time.monotonic() - reply_times[-1]) < 2:
        require_timing(time.monotonic() < deadline, "the handoff was not observed")
        link.is_up.set() if silence_s < 0.2 else link.is_up.clear()
        time.sleep(0.005)
    for name in cluster.get_sets()[source_id]["servers"]:
        os.kill(cluster.get_pid(name), signal.SIGKILL)
    results = [client.mkdir(f"/new{index}", 0o755) for index in range(10)]
    log("results of mkdir:", results)
    if any(results):
        return (
            f"{sum(map(bool, results))} of 10 mkdir calls in a directory of the healthy set failed:"
            f" {client.library.get_last_error()}"
        )


run_test(check_promise)
