"""Under a lock, one mount truncates a log and another then appends, while a call in the latter's root is slow."""
# Properties: seconds=20 timeout=170
import fcntl
import os
import pathlib
import time

from slow_root_call import start_slow_removal

from harness import LocalCluster, make_user_directory, run_test

RECORD = b"record\n"


def test_position():
    cluster = LocalCluster(3, mount_options="allow_other")
    first, second, _ = (make_user_directory(cluster.mount_volume(name)) for name in ("first", "second", "third"))
    pathlib.Path(second, "records").write_bytes(b"o" * 100_000)
    appender = open(first + "/records", "ab", buffering=0)

    removal = start_slow_removal(cluster, first)

    with open(second + "/records", "ab") as rotator:
        fcntl.flock(rotator, fcntl.LOCK_EX)
        rotator.truncate(0)
        fcntl.flock(rotator, fcntl.LOCK_UN)
    time.sleep(3)
    fcntl.flock(appender, fcntl.LOCK_EX)
    appender.write(RECORD)
    position = appender.tell()
    fcntl.flock(appender, fcntl.LOCK_UN)
    removal.wait(40)
    size = os.path.getsize(second + "/records")
    return position != size and f"the position after the locked append is {position}; the file has {size} bytes"


run_test(test_position)
