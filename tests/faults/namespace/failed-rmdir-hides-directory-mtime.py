"""Unlinks one set's last entry of a wide directory, and calls rmdir, which gives ENOTEMPTY. Another client reads the
directory's mtime 5 s later. With --control there is no rmdir.
"""
import errno
import time

# Properties: seconds=20 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, require_within, run_test


def check_promise():
    cluster = BridgedCluster(6)
    writer, reader = (cluster.connect_client(raises_errors=True) for _ in range(2))
    writer.mkdir("/wide", 0o755)
    paths = [f"/wide/file{index}" for index in range(2100)]
    for path in paths:
        writer.publish_file(path, b"")
    time.sleep(2)

    def find_path_on_each_set():
        paths_by_set = {cluster.locate_path(path)["entry"]["set_id"]: path for path in paths[-20:]}
        return len(paths_by_set) == 2 and paths_by_set.values()

    kept_path, removed_path = require_within(find_path_on_each_set, 60, "the widening")
    for path in set(paths) - {kept_path, removed_path}:
        writer.unlink(path)
    time.sleep(3)
    unlink_time = time.time()
    writer.unlink(removed_path)
    try:
        IS_CONTROL or writer.rmdir("/wide")
    except OSError as error:
        assert error.errno == errno.ENOTEMPTY, error
    time.sleep(5)
    lag = unlink_time - reader.get_times("/wide")[0] / 1e9
    log(f"5 s after the unlink, the mtime precedes it by {lag:.2f} s")
    return lag > 0.5


run_test(check_promise)
