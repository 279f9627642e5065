"""If the leader's block device stops completing I/O, the other two members must serve the reads."""
# Properties: seconds=100 needs=loop
import ctypes
import os
import subprocess
import time

from harness import IS_CONTROL, Cluster, log, run_command, run_test

FILE_COUNT, FILE_SIZE = 100, 100000


def test_reads():
    cluster = Cluster(request_timeout="5m", memory="16MiB", capacity=None)
    # Each server's image is on a file system of its own. Freezing that one hangs the server's loop device.
    for name in ("s1", "s2", "s3"):
        cluster.create_disk(f"outer-{name}", 256)
        cluster.create_disk(name, 128, parent=cluster.disks[f"outer-{name}"])
    cluster.create_volume(3)
    client = cluster.connect_client("60s", raises_errors=True)
    for index in range(FILE_COUNT):
        client.publish_file(f"/{index}", os.urandom(FILE_SIZE))
    files = [client.open_file(f"/{index}", os.O_RDONLY) for index in range(FILE_COUNT)]
    time.sleep(25)
    leader = cluster.get_leader()
    run_command("fsfreeze", "-f", cluster.disks[f"outer-{leader}"])
    try:
        # The loop device serves its requests in order, so this write blocks all later I/O.
        blocker = subprocess.Popen(
            [
                "dd",
                "if=/dev/zero",
                f"of={cluster.disks[leader]}/blocker",
                "bs=4096",
                "count=1",
                "oflag=direct",
                "status=none",
            ]
        )
        time.sleep(0.5)
        start_time = time.monotonic()
        if IS_CONTROL:
            client.publish_file("/new", os.urandom(FILE_SIZE))
        for file in files:
            client.library.pread(file, ctypes.create_string_buffer(FILE_SIZE), FILE_SIZE, 0)
        log(f"the reads took {time.monotonic() - start_time:.1f} s: old_leader={leader} leader={cluster.get_leader()}")
    except OSError as error:
        return f"{error}: old_leader={leader} leader={cluster.get_leader()} health={cluster.get_status().get('health')}"
    finally:
        run_command("fsfreeze", "-u", cluster.disks[f"outer-{leader}"])
        blocker.wait()


run_test(test_reads)
