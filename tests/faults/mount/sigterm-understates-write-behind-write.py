"""A mount with write_behind gets SIGTERM while a program writes records of 8 MiB without O_APPEND.

The count of the last write must equal the bytes that it has written. With --control, the program has ended before.
"""
# Properties: seconds=30
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, Cluster, log, require, run_test

RECORD_SIZE = 8 * MIB
ROUND_COUNT = 8
WRITER = f"""
import os, sys
descriptor, record, byte_count = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), b"x" * {RECORD_SIZE}, 0
try:
    for _ in range(int(sys.argv[2])):
        byte_count += (length := os.write(descriptor, record))
        print(byte_count, flush=True)
        if length != len(record):
            break
except OSError:
    pass
"""


def check_promise():
    cluster = Cluster("60s", capacity="2GiB")
    cluster.create_volume(3)
    observer = cluster.mount_volume()
    for index in range(ROUND_COUNT):
        mount = cluster.add_mount(options="write_behind")
        command = [sys.executable, "-c", WRITER, f"{mount.path}/output{index}", "2" if IS_CONTROL else "30"]
        writer = subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0)
        first_count = require(writer.stdout.readline(), "the first write has failed")
        if IS_CONTROL:
            writer.wait(60)
        time.sleep(0.02)
        mount.process.terminate()
        reported_size = int((first_count + writer.communicate(timeout=60)[0]).split()[-1])
        exit_code, size = mount.process.wait(60), os.stat(f"{observer}/output{index}").st_size
        log(f"{exit_code=} {reported_size=} {size=}")
        if reported_size % RECORD_SIZE != 0 and size != reported_size:
            return f"the last write returned {reported_size % RECORD_SIZE}, and wrote {size - reported_size} bytes more"
        os.unlink(f"{observer}/output{index}")


run_test(check_promise)
