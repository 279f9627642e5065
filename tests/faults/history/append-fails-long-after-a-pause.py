"""A plain O_APPEND write on a healthy mount must succeed. With --control, the mount was not paused earlier."""
# Properties: seconds=150 cores=6 lock=process_ids_2
import collections
import errno
import os
import random
import signal
import subprocess
import time

from harness import IS_CONTROL, BridgedCluster, log, run_test

FILE_COUNT = 300
MAX_SECONDS_PER_FILE = 15
APPENDER = 'exec 3>>"$0"; for i in $(seq 16); do echo other >&3 || exit; if [ $i = 3 ]; then echo; fi; done'


def check_appends():
    cluster = BridgedCluster(3)
    own, *others = (cluster.mount_volume() for _ in range(4))
    descriptors = [os.open(f"{own}/log{index}", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for index in range(FILE_COUNT)]
    for descriptor in descriptors:
        os.write(descriptor, b"early\n" * 10000)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.mounts[0].process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    for index in range(FILE_COUNT):
        os.truncate(f"{others[0]}/log{index}", 0)  # As logrotate's copytruncate does.
    cluster.mounts[0].process.send_signal(signal.SIGCONT)
    time.sleep(30)

    results = collections.Counter()
    for index, descriptor in enumerate(descriptors):
        start_time = time.monotonic()
        appenders = [
            subprocess.Popen(["sh", "-c", APPENDER, f"{root}/log{index}"], stdout=subprocess.PIPE) for root in others
        ]
        appenders[-1].stdout.readline()
        time.sleep(random.uniform(0, 0.01))
        try:
            os.write(descriptor, b"later\n")
            results["success"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
        for appender in appenders:
            appender.communicate()
        if any(appender.returncode != 0 for appender in appenders):
            return f"a shell's append to log{index} failed"
        if (duration := time.monotonic() - start_time) > MAX_SECONDS_PER_FILE:
            return f"the appends to log{index} took {duration:.0f} s"
    log(f"appends 30 s or more after the pause: {dict(results)}")
    return FILE_COUNT - results["success"]


run_test(check_appends)
