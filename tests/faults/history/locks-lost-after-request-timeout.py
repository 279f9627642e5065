"""An idle holder's lock must survive a restart of all servers that takes 8 s.

request_timeout is 3 s, or with --control the default.
"""
import subprocess
import sys
import time

# Properties: seconds=30 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, run_test

HOLDER = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
print(flush=True)
sys.stdin.read()
try:
    print(os.write(descriptor, b"x"))
except OSError as error:
    print(error.strerror)
"""


def check_lock():
    cluster = BridgedCluster(3, request_timeout="5m" if IS_CONTROL else "3s")
    first, second = cluster.mount_volume(), cluster.mount_volume()
    holder = subprocess.Popen(
        [sys.executable, "-c", HOLDER, f"{first}/lock"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    holder.stdout.readline()
    cluster.stop_nodes(*cluster.server_names)
    time.sleep(8)
    for name in cluster.server_names:
        cluster[name].start()
    is_taken = subprocess.run(["flock", "-w", "30", f"{second}/lock", "true"]).returncode == 0
    log(f"another mount got the lock: {is_taken}; the holder's next write returned: {holder.communicate()[0].strip()}")
    return is_taken


run_test(check_lock)
