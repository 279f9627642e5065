"""A write is buffered during a partition, and another mount's append loses it. No later call may hide that."""
import ctypes
import os

# Properties: seconds=25 timeout=170
from harness import LocalCluster, get_call_result, log, require_within, run_test
from harness.buffering import CONFLICTING_LINE, MountHost, lose_write, open_tail

SAVED_CONTENT = b"saved\n"
RECORD = b"buffered\n"


def check_calls():
    cluster = LocalCluster(3, mount_options="allow_other,write_behind")
    mount, other_root = cluster.add_mount(), cluster.mount_volume()
    root = mount.path
    host = MountHost(mount)
    directory = os.open(root, os.O_RDONLY)
    writer = os.open(f"{root}/file", os.O_CREAT | os.O_WRONLY)
    open_tail(writer, SAVED_CONTENT)
    lose_write(host, f"{other_root}/file", os.write, writer, RECORD)
    require_within(lambda: "were not saved" in mount.read_log(), 60, "the mount has logged the loss")

    results = {
        "write": get_call_result(os.write, writer, RECORD),
        "overwrite": get_call_result(os.pwrite, writer, SAVED_CONTENT, 0),
        "syncfs": "failure" if ctypes.CDLL(None).syncfs(directory) else "success",
        "fsync of a new descriptor": get_call_result(os.fsync, os.open(f"{root}/file", os.O_WRONLY)),
        "open": get_call_result(os.open, f"{root}/file", os.O_RDONLY),
        "first fsync": get_call_result(os.fsync, writer),
        "second fsync": get_call_result(os.fsync, writer),
        "close": get_call_result(os.close, writer),
    }
    log(results)
    wrong_results = [f"{call} succeeded" for call, result in results.items() if result == "success"]
    os.removexattr(f"{root}/file", "system.shoal.incomplete")
    with open(f"{root}/file", "rb+") as file:
        if file.read() != SAVED_CONTENT + CONFLICTING_LINE:
            wrong_results.append("the content is not that of the saved writes")
        file.write(RECORD)
    return wrong_results


run_test(check_calls)
