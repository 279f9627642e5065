"""A read of a quiet file waits for a page fault in its buffer while another mount overwrites the range."""
# Properties: seconds=15 timeout=170
import mmap
import os
import signal
import threading
import time

from harness import IS_CONTROL, LocalCluster, read_file, require_within, run_test, write_file

SIZE = 1 << 20
QUIET_PERIOD_SECONDS = 3


def check_atomicity():
    cluster = LocalCluster(3)
    reader, writer, pager = (cluster.add_mount() for _ in range(3))
    for name in ("file", "buffer"):
        write_file(f"{writer.path}/{name}", b"o" * SIZE)
    time.sleep(QUIET_PERIOD_SECONDS + 1)
    descriptor = os.open(reader.path + "/file", os.O_RDONLY | (os.O_DIRECT if IS_CONTROL else 0))
    buffer = mmap.mmap(os.open(pager.path + "/buffer", os.O_RDONLY), SIZE, mmap.MAP_PRIVATE)
    os.kill(pager.process_id, signal.SIGSTOP)
    thread = threading.Thread(target=os.preadv, args=(descriptor, [buffer], 0))
    thread.start()
    stack_path = f"/proc/self/task/{thread.native_id}/stack"
    require_within(lambda: b"filemap_fault" in read_file(stack_path), 60, "the read waits for its buffer")
    os.pwrite(os.open(writer.path + "/file", os.O_WRONLY), b"n" * SIZE, 0)
    os.kill(pager.process_id, signal.SIGCONT)
    thread.join()
    old_count = buffer[:].count(b"o")
    return 0 < old_count < SIZE and f"one read mixed two writes: old_count={old_count}"


run_test(check_atomicity)
