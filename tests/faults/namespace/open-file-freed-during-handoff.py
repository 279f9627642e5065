"""The link between two sets fails during a handoff. An open unlinked file that is not being moved must survive."""
# Properties: seconds=50
import ctypes
import os
import time

from harness import IS_CONTROL, LocalCluster, intercept_link, log, require_timing, run_test, start_thread

PARTITION_DURATION_S = 45


def open_file_on_set(cluster, client, set_id, content):
    for index in range(100):
        path = f"/set{set_id}-{index}/file"
        assert client.mkdir(os.path.dirname(path), 0o755) == 0 and client.publish_file(path, content) == 0
        if cluster.locate_path(path)["inode"]["set_id"] == set_id:
            return path, client.open_file(path, os.O_RDWR)


def check_promise():
    cluster = LocalCluster(6, memory="32MiB", capacity="1GiB", replacement_delay="10m")
    destination_id = cluster.locate_path("/")["inode"]["set_id"]
    source_id = 3 - destination_id
    link = intercept_link(cluster, source_id, destination_id)

    client, content = cluster.connect_client(), os.urandom(4096)
    _, moving_file = open_file_on_set(cluster, client, source_id, content)
    path, temporary_file = open_file_on_set(cluster, client, destination_id, content)
    assert client.unlink(path) == 0
    reply_times = [time.monotonic()]

    def use_moving_file():
        while client.library.ftruncate(moving_file, 100) == 0:
            reply_times.append(time.monotonic())
            time.sleep(0.02)

    start_thread(use_moving_file)
    # The delay lets the partition begin within the handoff. In the control it begins during the copy.
    link.delay_s = 0.3
    cluster.run_checked("drain-set", source_id)
    deadline = time.monotonic() + 60
    while not IS_CONTROL and (silence_s := time.monotonic() - reply_times[-1]) < 3:
        require_timing(time.monotonic() < deadline, "the handoff was not observed")
        link.is_up.set() if silence_s < 0.2 else link.is_up.clear()
        time.sleep(0.005)
    link.is_up.clear()
    log(f"set {source_id} cannot reach set {destination_id}; the client reaches every server")

    start_time, buffer = time.monotonic(), ctypes.create_string_buffer(4096)
    while time.monotonic() - start_time < PARTITION_DURATION_S:
        if (result := client.library.pread(temporary_file, buffer, 4096, 0)) != 4096:
            log(f"pread succeeded every second for {time.monotonic() - start_time:.0f} s, and now returns {result}")
            break
        time.sleep(1)
    log(f"the moving slots last answered {time.monotonic() - reply_times[-1]:.0f} s ago")
    link.delay_s = 0
    link.is_up.set()
    assert cluster.wait_for_balance(40)
    result = client.library.pread(temporary_file, buffer, 4096, 0)
    if result != 4096 or buffer.raw != content:
        return (
            f"the open file was freed: after the partition, pread returns {result} ({client.library.get_last_error()})"
        )


run_test(check_promise)
