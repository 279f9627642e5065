"""An idle job whose log is open for writing must end at SIGKILL while the log's set is down.

The outage outlasts the watch. The trigger needs a kernel whose close takes the inode's lock, such as Linux 6.12. With
--control, the descriptor is read-only. With --append, it has O_APPEND.
"""
# Properties: seconds=25 variant=append
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, read_file, require, run_test, wait_until, write_file

EXIT_TIMEOUT = 10
PROGRAM = """
import os, sys, time
log = open(sys.argv[1], sys.argv[2], buffering=0)
if log.writable():
    log.write(b"started")
    os.fsync(log.fileno())
print(flush=True)
time.sleep(600)
"""


def check_promise():
    cluster = Cluster("5m")
    cluster.create_volume(3)
    write_file(path := cluster.mount_volume() + "/job.log", b"")
    members = [cluster[name] for name in cluster.list_members(1)]
    mode = "rb" if IS_CONTROL else "ab" if "--append" in sys.argv else "wb"
    job = subprocess.Popen([sys.executable, "-c", PROGRAM, path, mode], stdout=subprocess.PIPE)
    require(job.stdout.readline(), "the job did not start")
    time.sleep(1)
    for member in members[:2]:
        member.process.send_signal(signal.SIGSTOP)
    time.sleep(6)
    job.kill()
    has_ended = wait_until(lambda: job.poll() is not None, EXIT_TIMEOUT)
    function_name = "" if has_ended else read_file(f"/proc/{job.pid}/wchan").decode()
    for member in members[:2]:
        member.process.send_signal(signal.SIGCONT)
    if not has_ended:
        return f"a job without unsaved writes still waited in {function_name} {EXIT_TIMEOUT} s after SIGKILL"


run_test(check_promise)
