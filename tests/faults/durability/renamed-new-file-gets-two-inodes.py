"""A thread on a busy CPU creates a file, another client renames it at once, and a second thread on the creator's mount
opens the new name. The script then uses both descriptors. The only fault is a final kill of the mount, for the
check of fsync. With --control, the second open starts after the create has returned.
"""
import collections
import concurrent.futures
import errno
import mmap
import os
import subprocess
import sys
import tempfile
import threading
import time

# Properties: seconds=30
from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, require, run_test, wait_until

SIZE = 4096
FILE_COUNT = 100
BUSY_CPUS = {max(os.sched_getaffinity(0))}


def open_twice(client, mount_point, name):
    descriptors = {}
    os.mkdir(f"{mount_point}/new/{name}")  # A directory with several creating threads takes another code path.

    def create_file():
        os.sched_setaffinity(0, BUSY_CPUS)
        descriptors["creator"] = os.open(f"{mount_point}/new/{name}/file", os.O_RDWR | os.O_CREAT)

    creator = threading.Thread(target=create_file)
    creator.start()
    require(
        wait_until(lambda: client.rename(f"/new/{name}/file", "/claimed/" + name, 0) == 0, 60, 0), "the rename failed"
    )
    if IS_CONTROL:
        creator.join()
    descriptors["opener"] = os.open(f"{mount_point}/claimed/{name}", os.O_RDWR)
    creator.join()
    return descriptors["creator"], descriptors["opener"]


def check_promise():
    cluster = Cluster(request_timeout="5m")
    cluster.create_volume(3)
    mount = cluster.add_mount()
    mount_point = mount.path
    threading.Timer(120, mount.process.kill).start()  # Ends any call that hangs.
    client = cluster.connect_client()
    for name in ("new", "claimed"):
        os.mkdir(f"{mount_point}/{name}")
    busy_processes = [
        subprocess.Popen([sys.executable, "-c", "import signal\nsignal.alarm(60)\nwhile True: pass"]) for _ in range(2)
    ]
    for process in busy_processes:
        os.sched_setaffinity(process.pid, BUSY_CPUS)
    appended_files, mapped_files = (
        {
            f"/claimed/{prefix}-{index}": open_twice(client, mount_point, f"{prefix}-{index}")
            for index in range(FILE_COUNT)
        }
        for prefix in ("appended", "mapped")
    )
    for process in busy_processes:
        process.kill()
    time.sleep(8)

    failure_counts = collections.Counter()
    for path, (first, second) in appended_files.items():
        os.write(first, b"A" * 100)
        os.fsync(first)
        with tempfile.TemporaryFile(dir=TEST_DIRECTORY) as copy:
            failure_counts["sendfile missed synced bytes"] += os.sendfile(copy.fileno(), second, 0, 100) != 100
        try:
            os.pwritev(second, [b"B" * 100], 0, os.RWF_APPEND)
        except OSError as error:
            require(error.errno == errno.EBUSY, f"pwritev2 failed: {error}")
        os.fsync(second)
        failure_counts["RWF_APPEND overwrote a synced record"] += not client.read_file(path).startswith(b"A" * 100)

    for first, _ in mapped_files.values():
        os.ftruncate(first, SIZE)
    time.sleep(1)
    mappings = []
    for first, second in mapped_files.values():
        mappings.append(mmap.mmap(first, SIZE))
        mappings[-1][:] = b"C" * SIZE
        os.fsync(second)
    mount.process.kill()
    with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as executor:
        contents = executor.map(lambda path: client.read_file(path, SIZE), mapped_files)
        failure_counts["stores were lost after fsync"] = sum(content != b"C" * SIZE for content in contents)
    if +failure_counts:
        return f"of {FILE_COUNT} files each: {dict(+failure_counts)}"


run_test(check_promise)
