"""During an outage, the watchdog answers the writeback that its running mount cannot save. Afterwards a load must see
the stores, and msync must save them."""
# Properties: seconds=15 timeout=170 linux=6.18 needs=loop
import mmap
import os
import signal

from harness import LocalCluster, read_file, require_timing, require_within, run_test
from harness.page_cache import count_pages

STORED_CONTENT = b"s" * (64 * mmap.PAGESIZE)


def check_stores():
    cluster = LocalCluster(3)
    remote, local = cluster.mount_volume("remote"), cluster.mount_volume("local")
    descriptor = os.open(f"{local}/file", os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(descriptor, len(STORED_CONTENT))
    mapping = mmap.mmap(descriptor, len(STORED_CONTENT))
    server_pids = cluster.list_server_pids().values()
    mapping[:] = STORED_CONTENT
    for process_id in server_pids:
        os.kill(process_id, signal.SIGSTOP)
    pages = count_pages(descriptor)
    require_timing(pages.dirty + pages.writeback != 0, "the stores were already saved")
    require_within(lambda: count_pages(descriptor).cached == 0, 60, "the pages are removed")
    for process_id in server_pids:
        os.kill(process_id, signal.SIGCONT)
    if mapping[:] != STORED_CONTENT:
        return "a load found other content"
    mapping.flush()
    return read_file(f"{remote}/file") != STORED_CONTENT and "another mount found other content after msync"


run_test(check_stores)
