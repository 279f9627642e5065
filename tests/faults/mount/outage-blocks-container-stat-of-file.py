"""While one set is down, stat of another set's file in a wide directory must continue (docs/guarantees.md).

Trigger: the caller has its own mount namespace, as in a container or with systemd's PrivateTmp, and its path is
"../outputs/NAME". With --symlink, it is a relative path through an absolute symbolic link.
With --relative-link, it is a symbolic link to "../outputs/NAME". With --dot, it is "./../outputs/NAME".
With --magic-link, a caller on the host uses "/proc/self/fd/N/NAME".
With --control, the caller is in the mount's namespace, and uses no magic link.
"""
# Properties: seconds=25 timeout=150 variant=symlink,relative-link,dot,magic-link
import ctypes
import os
import sys
import time

from harness import (IS_CONTROL, Cluster, get_call_result, log, make_directory_on_set, publish_files, require,
                     require_within, run_test)

CLONE_NEWNS = 0x20000


def check_promise():
    cluster = Cluster("5s")
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    home_id = cluster.locate_path("/")["inode"]["set_id"]

    def is_on_home(path):
        location = cluster.locate_path(path)
        return location["inode"]["set_id"] == location["entry"]["set_id"] == home_id

    outputs, job = (make_directory_on_set(cluster, client, name, home_id) for name in ("outputs", "job"))
    publish_files(client, [f"{outputs}/file{index}" for index in range(2100)], size=1)
    require_within(lambda: cluster.locate_path(outputs)["wide_directory"], 30, "the widening")
    time.sleep(3)
    file_path = next(path for index in range(100) if is_on_home(path := f"{outputs}/file{index}"))
    root = cluster.mount_volume()
    link_target = (".." if "--relative-link" in sys.argv else root) + file_path
    link_name = next(name for index in range(100)
                     if client.symlink(link_target, job + "/" + (name := f"input{index}")) == 0
                     and is_on_home(f"{job}/{name}"))
    os.chdir(root + job)
    path = link_name if {"--symlink", "--relative-link"} & set(sys.argv) else ".." + file_path
    if "--dot" in sys.argv:
        path = "./" + path
    if "--magic-link" in sys.argv and not IS_CONTROL:
        path = f"/proc/self/fd/{os.open(root, os.O_PATH)}{file_path}"
    elif not IS_CONTROL:
        require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare failed")
    os.stat(path)
    publish_files(client, [f"{outputs}/late{index}" for index in range(20)], size=1)
    cluster.stop_nodes(*cluster.list_members(3 - home_id))
    time.sleep(5)
    require(get_call_result(os.stat, root + file_path) == "success", "stat by the absolute path failed")
    start_time = time.monotonic()
    result = get_call_result(os.stat, path)
    duration = time.monotonic() - start_time
    log(description := f"stat of {path} gave {result} after {duration:.1f} s")
    log("open gave", get_call_result(os.open, path, os.O_RDONLY))
    return (result != "success" or duration > 3) and description


run_test(check_promise)
