"""A full set on which removals free 1 MiB every 3 s. With --control nothing is removed."""
import os
import time

from harness import IS_CONTROL, MIB, LocalCluster, get_call_result, require, start_thread


def open_file_on_full_set(flags=0):
    """Starts the removals, and returns a descriptor of an empty file on a mount."""
    cluster = LocalCluster(3, memory="32MiB", capacity="64MiB")
    client = cluster.connect_client(raises_errors=True)
    descriptor = os.open(cluster.mount_volume() + "/file", os.O_WRONLY | os.O_CREAT | flags)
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
    return descriptor
