"""Truncating 1 MiB files to 4 KiB, or punching a hole in all but their first 4 KiB, must return the space."""
# Properties: seconds=70
import ctypes
import errno
import os
import time

from harness import IS_CONTROL, MIB, Cluster, log, run_test

MAX_FILE_COUNT = 200


def get_used_mib(client):
    status = (ctypes.c_ulong * 32)()
    client.statvfs(status)
    return status[1] * (status[2] - status[3]) // MIB  # f_frsize * (f_blocks - f_bfree)


def fill_volume(client, prefix):
    """Return the number of 1 MiB files that fit."""
    for index in range(MAX_FILE_COUNT):
        try:
            client.publish_file(f"/{prefix}-{index}", os.urandom(MIB))
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            return index
    raise RuntimeError(f"no ENOSPC after {MAX_FILE_COUNT} files")


def test_space_returns():
    cluster = Cluster(request_timeout="5m", memory="64MiB", capacity="128MiB")
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    file_count = fill_volume(client, "old")
    log(f"file_count={file_count} df_used_mib={get_used_mib(client)}")
    kept_size = 0 if IS_CONTROL else 4096
    for index in range(file_count):
        file = client.open_file(f"/old-{index}", os.O_WRONLY)
        if index % 2:
            client.library.ftruncate(file, kept_size)
        else:
            client.library.punch_hole(file, kept_size, MIB - kept_size)
        client.library.close(file)
    time.sleep(45)
    used_mib = get_used_mib(client)
    new_file_count = fill_volume(client, "new")
    summary = (
        f"data_kib={file_count * kept_size // 1024} df_used_mib={used_mib} new_file_count={new_file_count} of"
        f" {file_count}"
    )
    log(summary)
    if new_file_count < file_count // 2:
        return f"45 s after the truncations and holes, the set is still full: {summary}"


run_test(test_space_returns)
