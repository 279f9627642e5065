"""Under a lock, one mount truncates a log and another then appends, while a call in the latter's root is slow."""
# Properties: seconds=20 timeout=170
import fcntl
import os
import pathlib
import signal
import subprocess
import time

from harness import IS_CONTROL, LocalCluster, make_user_directory, run_test

RECORD = b"record\n"


def test_position():
    cluster = LocalCluster(3, mount_options="allow_other")
    first, second, third = (make_user_directory(cluster.mount_volume(name)) for name in ("first", "second", "third"))
    pathlib.Path(second, "records").write_bytes(b"o" * 100_000)
    appender = open(first + "/records", "ab", buffering=0)

    # A host fails while it writes a log in the volume's root. Removing that log waits for its write lease.
    script = "for ((line = 0; line < 600; ++line)); do echo $line; read -t 0.1; done > unrelated.log 2> /dev/null"
    subprocess.Popen(["bash", "-c", script], cwd=os.path.dirname(third), stdin=subprocess.PIPE)
    time.sleep(2.3)
    if not IS_CONTROL:
        cluster.get_mount("third").process.send_signal(signal.SIGKILL)
    removal = subprocess.Popen(["unlink", "unrelated.log"], cwd=os.path.dirname(first))
    time.sleep(0.5)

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
