"""A library client writes 3 MiB, syncs, sets the modification time, and is killed. With --control it writes 768 KiB.
"""
# Properties: seconds=20 timeout=170
import os
import signal
import struct
import time

from harness import IS_CONTROL, BridgedCluster, log, run_test

EXPECTED_SECONDS = 1_000_000_000


def check_promise():
    cluster = BridgedCluster(3)
    write_size = 256 << 10 if IS_CONTROL else 1 << 20
    if (process_id := os.fork()) == 0:
        try:
            writer = cluster.connect_client(raises_errors=True)
            file = writer.open_file("/file", os.O_CREAT | os.O_RDWR)
            for index in range(3):
                writer.library.write_range(file, b"A" * write_size, index * write_size)
            writer.library.fsync(file)
            writer.library.futimens(file, struct.pack("4q", EXPECTED_SECONDS, 0, EXPECTED_SECONDS, 0))
            assert writer.library.get_times(file)[0] == EXPECTED_SECONDS * 10**9
            os.kill(os.getpid(), signal.SIGKILL)
        finally:
            os._exit(2)
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == -signal.SIGKILL, "the writer failed"
    kill_time = time.time()
    seconds = cluster.connect_client(raises_errors=True).get_times("/file")[0] / 1e9
    log(f"mtime={seconds:.0f} expected={EXPECTED_SECONDS} kill_time={kill_time:.0f}")
    return seconds != EXPECTED_SECONDS


run_test(check_promise)
