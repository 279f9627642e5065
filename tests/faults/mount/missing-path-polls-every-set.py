"""A mount calls stat on missing paths below a wide directory, while a set that holds none of their names is stopped.

With --control, only the last component of each path is missing.
"""
# Properties: seconds=25 timeout=170
import concurrent.futures
import os
import signal

from harness import IS_CONTROL, LocalCluster, get_call_result, log, make_directory_on_set, require, require_within
from harness import run_test

CALL_TIMEOUT = 8


def list_violations():
    cluster = LocalCluster(6)
    client = cluster.connect_client(raises_errors=True)
    home_id = cluster.locate_path("/")["inode"]["set_id"]
    directory = make_directory_on_set(cluster, client, "wide", home_id)
    for index in range(2100):
        client.publish_file(f"{directory}/file{index}")
    mount_point = cluster.mount_volume()
    require_within(lambda: os.stat(mount_point + directory).st_nlink == 1, 60, "the directory is wide")
    candidates = (f"{directory}/file{index}" for index in range(100))
    name = next(path for path in candidates if cluster.locate_path(path)["entry"]["set_id"] == home_id)
    missing_path = mount_point + name
    os.unlink(missing_path)
    for server in cluster.list_members(3 - home_id):
        os.kill(cluster.get_pid(server), signal.SIGSTOP)

    pool = concurrent.futures.ThreadPoolExecutor(8)

    def get_result(function, *arguments):
        try:
            return pool.submit(get_call_result, function, *arguments).result(CALL_TIMEOUT)
        except concurrent.futures.TimeoutError:
            return f"no result within {CALL_TIMEOUT} s"

    violations = []
    for path in [missing_path] if IS_CONTROL else [missing_path + "/output", missing_path + "/"]:
        require(get_result(os.open, path, os.O_RDONLY) == "ENOENT", f"open of {path} needs the stopped set")
        result = get_result(os.stat, path)
        log(f"stat of {path}: {result}")
        if result != "ENOENT":
            violations.append(f"open of {path} gave ENOENT, but stat gave {result}")
    return violations


run_test(list_violations)
