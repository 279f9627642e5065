"""`sync -f` must fail if an earlier write was lost and no call has reported that yet.

With --control, the writer is still running.
"""
import signal
import subprocess
import sys
import threading
import time

# Properties: seconds=30 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, run_test

WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for index in range(10):
    os.write(descriptor, b"record %d\\n" % index)
print(flush=True)
sys.stdin.read()
"""


def check_sync():
    cluster = BridgedCluster(3)
    writer, reader = cluster.mount_volume(), cluster.mount_volume()
    time.sleep(3)
    writer_process = subprocess.Popen(
        [sys.executable, "-c", WRITER, f"{writer}/log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    writer_process.stdout.readline()
    cluster.mounts[0].process.send_signal(signal.SIGSTOP)
    resumption = threading.Timer(16, cluster.mounts[0].process.send_signal, [signal.SIGCONT])
    resumption.start()
    open(f"{reader}/log").close()
    resumption.join()
    time.sleep(3)

    if not IS_CONTROL:
        writer_process.communicate()
        log("the writer exited with", writer_process.returncode)
        time.sleep(0.5)
    syncfs_status = subprocess.run(["sync", "-f", writer]).returncode
    record_count = len(open(f"{reader}/log").readlines())
    log(f"`sync -f` exited with {syncfs_status}; the file has {record_count} of 10 records")
    return syncfs_status == 0 and record_count < 10


run_test(check_sync)
