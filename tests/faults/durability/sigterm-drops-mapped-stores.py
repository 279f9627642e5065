"""Sends SIGTERM to a mount while a process has a buffered write and stores to a shared mapping.

With --control, the process calls msync first.
"""
import mmap
import os
import signal

# Properties: seconds=10
from harness import IS_CONTROL, Cluster, count_read_results, log, make_content, require, run_test

SIZE = 65536


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    mount = cluster.add_mount(options="write_behind")
    mount_point = mount.path
    ready_reader, ready_writer = os.pipe()
    if (writer_pid := os.fork()) == 0:
        signal.alarm(90)
        descriptor = os.open(mount_point + "/mapped", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, SIZE)
        mapping = mmap.mmap(descriptor, SIZE)
        mapping[:] = make_content("/mapped", SIZE)
        if IS_CONTROL:
            mapping.flush()
        descriptor = os.open(mount_point + "/written", os.O_WRONLY | os.O_CREAT)
        for offset in range(0, SIZE, 4096):
            os.write(descriptor, make_content("/written", SIZE)[offset : offset + 4096])
        os.write(ready_writer, b"1")
        signal.pause()
    os.close(ready_writer)
    require(os.read(ready_reader, 1), "the writer failed")
    mount.process.terminate()
    exit_code = mount.process.wait(45)
    os.kill(writer_pid, signal.SIGKILL)
    written_counts, mapped_counts = (count_read_results(cluster, [path], SIZE) for path in ("/written", "/mapped"))
    log(f"exit_code={exit_code} written={written_counts} mapped={mapped_counts}")
    if exit_code == 0 and mapped_counts != {"intact": 1}:
        return "the mount exited with 0 and dropped the stores to the mapping"


run_test(check_promise)
