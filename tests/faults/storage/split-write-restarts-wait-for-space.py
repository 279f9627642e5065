"""One write of many MiB goes to a full set, on which removals free 1 MiB every 3 s.

The call waits for space for 40 s, and then returns a short count. With --control nothing is removed.
"""
# Properties: seconds=50 timeout=200
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, log, require, run_test, start_thread

MAX_SECONDS = 75


def check_write():
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    client = cluster.connect_client(raises_errors=True)
    descriptor = os.open(cluster.mount_volume() + "/file", os.O_WRONLY | os.O_CREAT)
    file_count = 0
    while get_call_result(client.publish_file, f"/{file_count}", os.urandom(MIB)) == "success":
        file_count += 1
    require(file_count >= 40, f"the set is full at file_count={file_count}")

    def remove_files():
        for index in range(2, file_count):
            client.unlink(f"/{index}")
            time.sleep(3)

    if not IS_CONTROL:
        client.unlink("/0")
        client.unlink("/1")
        start_thread(remove_files)
    content, start_time = os.urandom(40 * MIB), time.monotonic()
    result = get_call_result(os.write, descriptor, content)
    seconds = time.monotonic() - start_time
    description = f"the write gave {result} after {seconds:.0f} s, with st_size={os.fstat(descriptor).st_size}"
    log(description)
    return (seconds > MAX_SECONDS or result not in ("success", "ENOSPC")) and description


run_test(check_write)
