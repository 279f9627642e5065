"""A stopped mount must serve no stale page or size after another mount's write has returned.

The mount has 8,000 files open for reading, or 20 with --control. Its watchdog keeps running.
"""
import mmap
import multiprocessing
import os
import signal
import subprocess
import time

# Properties: seconds=120 cores=8 timeout=175 lock=process_ids_1
from harness import IS_CONTROL, LocalCluster, run_test


def list_stale_reads(descriptor, writer_path, mount_pid):
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    copy = os.memfd_create("copy")
    output = os.open(writer_path, os.O_WRONLY)
    resumer = subprocess.Popen(["sh", "-c", f"read line; sleep 15; kill -CONT {mount_pid}"], stdin=subprocess.PIPE)
    time.sleep(3)
    assert mapping[:] == b"old"
    os.kill(mount_pid, signal.SIGSTOP)
    resumer.stdin.close()
    os.pwrite(output, b"new".ljust(5000, b"."), 0)
    return_time = time.monotonic()
    stale_durations = {}
    for name, is_stale in (
        ("load", lambda: mapping[:] == b"old"),
        ("size in sendfile", lambda: os.sendfile(copy, descriptor, 4096, 1) == 0),
    ):
        while (duration := time.monotonic() - return_time) < 30 and is_stale():
            stale_durations[name] = duration
            time.sleep(0.005)
    resumer.wait()
    return [
        f"stale {name} until {duration:.1f} s after the write returned" for name, duration in stale_durations.items()
    ]


def list_violations():
    file_count = 20 if IS_CONTROL else 8000
    cluster = LocalCluster(3, mount_options="allow_other")
    writer, reader = cluster.mount_volume(), cluster.mount_volume()
    for index in range(file_count):
        with open(f"{writer}/{index}", "wb") as file:
            file.write(b"old")
    time.sleep(3)
    descriptors = [os.open(f"{reader}/{index}", os.O_RDONLY) for index in range(file_count)]
    time.sleep(6)
    # A blocked load holds Python's interpreter lock, so only another process can enforce the timeout.
    arguments = (descriptors[-1], f"{writer}/{file_count - 1}", cluster.get_mount(reader).process_id)
    channel, worker_channel = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=lambda: worker_channel.send(list_stale_reads(*arguments))
    ).start()
    worker_channel.close()
    return channel.recv() if channel.poll(80) else ["a call is still blocked 60 s after the mount was resumed"]


run_test(list_violations)
