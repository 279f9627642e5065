"""A job touches an open file and then computes. After another host's chmod, fsetxattr of that file must succeed.

With --opened-later, the file is opened after the job's call. With --control the job sleeps.
"""
# Properties: seconds=10 variant=opened-later
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, get_call_result, require, run_test, write_file

JOB = f"""
import os, sys, time
os.utime(sys.argv[1])
os.write(1, b".")
os.nice(19)
while True:
    if {IS_CONTROL}:
        time.sleep(100)
"""


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    local, remote = (cluster.mount_volume() + "/file" for _ in range(2))
    write_file(local, b"")
    descriptor = None if "--opened-later" in sys.argv else os.open(local, os.O_RDONLY)
    job = subprocess.Popen([sys.executable, "-c", JOB, local], stdout=subprocess.PIPE)
    require(job.stdout.read(1), "the job has not touched the file")
    descriptor = descriptor or os.open(local, os.O_RDONLY)
    time.sleep(3)
    os.chmod(remote, 0o600)
    result = get_call_result(os.setxattr, descriptor, "user.name", b"value")
    return result != "success" and f"fsetxattr gave {result}"


run_test(check_promise)
