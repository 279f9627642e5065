"""One mount publishes directories by a rename, after the other has read a file below each. The reader must follow
those renames without a scan of /proc, and still keep the working directory of a process in one of them exact.

With --control, the reader has not read them.
"""
# Properties: seconds=6 linux=6.18
import os
import subprocess

from harness import IS_CONTROL, TEST_DIRECTORY, LocalCluster, read_file, read_status_field, require_within, run_test
from harness.files import write_file

ROUND_COUNT = 50


def check_renames():
    cluster = LocalCluster(3)
    writer, reader = cluster.add_mount(), cluster.add_mount()
    os.mkdir(writer.path + "/results")
    trace_path = TEST_DIRECTORY + "/trace"
    options = ["--trace=openat", "--trace-path=/proc", f"--attach={reader.process_id}"]
    tracer = subprocess.Popen(["strace", "-fqq", "-o", trace_path, *options])
    require_within(lambda: read_status_field(reader.process_id, "TracerPid"), 60, "strace has attached")
    for index in range(ROUND_COUNT + 1):
        source, destination = f"/work/{index}/output", f"/results/{index}"
        os.makedirs(f"{writer.path}{source}/parts")
        write_file(f"{writer.path}{source}/parts/0", b"content")
        if index == ROUND_COUNT:
            os.chdir(f"{reader.path}{source}/parts")
        elif not IS_CONTROL:
            os.stat(f"{reader.path}{source}/parts/0")
        os.rename(writer.path + source, writer.path + destination)
        if index == ROUND_COUNT and os.getcwd() != f"{reader.path}{destination}/parts":
            return f"getcwd gave {os.getcwd()}"
        if read_file(f"{reader.path}{destination}/parts/0") != b"content":
            return f"the file of round {index} has other content"
    tracer.terminate()
    tracer.wait()
    # The last round and the periodic check do scan.
    if not 0 < (scan_count := read_file(trace_path).count(b'"/proc"')) < ROUND_COUNT / 2:
        return f"the reader scanned /proc {scan_count} times in {ROUND_COUNT} rounds"


run_test(check_renames)
