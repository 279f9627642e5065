"""`sync FILE` must not succeed if an earlier write to FILE was lost and no call has reported that yet.

With --control, the mount is paused for 3 s, so that it is not fenced.
"""
import signal
import subprocess
import sys
import threading
import time

# Properties: seconds=30 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, run_test

WRITER = """
import sys, time
with open(sys.argv[1], "wb", buffering=0) as file:
    for index in range(10):
        file.write(b"record %d\\n" % index)
    print(flush=True)
    time.sleep(120)
"""


def check_sync():
    cluster = BridgedCluster(3)
    writer, reader = cluster.mount_volume(), cluster.mount_volume()
    time.sleep(3)
    writer_process = subprocess.Popen([sys.executable, "-c", WRITER, f"{writer}/log"], stdout=subprocess.PIPE)
    writer_process.stdout.readline()
    cluster.mounts[0].process.send_signal(signal.SIGSTOP)
    resumption = threading.Timer(3 if IS_CONTROL else 16, cluster.mounts[0].process.send_signal, [signal.SIGCONT])
    resumption.start()
    open(f"{reader}/log").close()
    resumption.join()
    time.sleep(3)

    fsync_status = subprocess.run(["sync", f"{writer}/log"]).returncode
    record_count = len(open(f"{reader}/log").readlines())
    syncfs_status = subprocess.run(["sync", "-f", f"{writer}/log"]).returncode
    log(
        f"`sync FILE` exited with {fsync_status}; the file has {record_count} of 10 records; `sync -f` then exited with"
        f" {syncfs_status}"
    )
    return fsync_status == 0 and record_count < 10


run_test(check_sync)
