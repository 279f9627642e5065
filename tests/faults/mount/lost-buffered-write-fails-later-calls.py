"""Writes are buffered while every server is stopped, and are then lost. No later call may hide that.

With --control, the servers resume before request_timeout, and nothing is lost.
"""
import ctypes
import os
import signal
import time

# Properties: seconds=15 timeout=170
from harness import IS_CONTROL, LocalCluster, get_call_result, log, run_test

SYNCED_CONTENT = b"synced\n"
RECORD = b"buffered\n"


def check_calls():
    cluster = LocalCluster(3, mount_options="write_behind")
    cluster.write_client_config("5s", cluster.client_config)
    root = cluster.mount_volume()
    process_ids = [cluster.get_pid(server["name"]) for server in cluster.get_status()["servers"]]
    directory = os.open(root, os.O_RDONLY)
    writer = os.open(f"{root}/file", os.O_CREAT | os.O_WRONLY)
    os.write(writer, SYNCED_CONTENT)
    os.fsync(writer)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        if get_call_result(os.write, writer, RECORD) != "success":
            return "the write was not buffered"
        time.sleep(1 if IS_CONTROL else 10)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    results = {
        "write": get_call_result(os.write, writer, RECORD),
        "overwrite": get_call_result(os.pwrite, writer, SYNCED_CONTENT, 0),
        "syncfs": "failure" if ctypes.CDLL(None).syncfs(directory) else "success",
        "fsync of a new descriptor": get_call_result(os.fsync, os.open(f"{root}/file", os.O_RDONLY)),
        "first fsync": get_call_result(os.fsync, writer),
        "second fsync": get_call_result(os.fsync, writer),
        "close": get_call_result(os.close, writer),
    }
    log(results)
    wrong_results = [
        f"{call} gave {result}" for call, result in results.items() if (result == "success") != IS_CONTROL
    ]
    with open(f"{root}/file", "rb+") as file:
        if file.read() not in [SYNCED_CONTENT + RECORD * count for count in ([2] if IS_CONTROL else [0, 1])]:
            wrong_results.append("the content is not a prefix of the successful writes")
        file.write(RECORD)
    return wrong_results


run_test(check_calls)
