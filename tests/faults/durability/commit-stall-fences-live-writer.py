"""A set commits nothing for 20 s while a connected writer writes, and a second client writes to the same
file. A third client's publish of another file times out. With --control, that client has the default
request_timeout.
"""
import concurrent.futures
import os
import threading
import time

# Properties: seconds=30 timeout=170
from harness import IS_CONTROL, BridgedCluster, log, run_test


def check_promise():
    cluster = BridgedCluster(3)
    writer, other_writer = cluster.connect_client(raises_errors=True), cluster.connect_client(raises_errors=True)
    publisher = cluster.connect_client("5m" if IS_CONTROL else "2s", raises_errors=True)
    publisher.publish_file("/file", bytes(100))
    file, other_file = writer.open_file("/file", os.O_RDWR), other_writer.open_file("/file", os.O_RDWR)
    leader, *followers = cluster.list_members()
    time.sleep(2)
    for _ in range(2):
        writer.library.write_range(file, b"A", 0)
    cluster.drop_large_packets(leader, followers)
    writes = concurrent.futures.ThreadPoolExecutor(1).submit(
        lambda: [writer.library.write_range(file, byte * 4096, 0) for byte in (b"B", b"C")]
    )
    concurrent.futures.wait([writes], 0.5)
    threading.excepthook = lambda failure: log("a call failed:", failure.exc_value)
    threading.Thread(target=publisher.publish_file, args=("/other", bytes(4096))).start()
    threading.Thread(target=other_writer.library.write_range, args=(other_file, b"D", 8192)).start()
    time.sleep(20)
    cluster.set_drop_rules()
    writes.result()
    try:
        writer.library.fsync(file)
    except OSError as error:
        log("fsync:", error)
    log("content:", content := other_writer.library.read_range(other_file, 4, 0))
    return content != b"CCCC"


run_test(check_promise)
