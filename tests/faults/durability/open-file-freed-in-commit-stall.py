"""Keeps an unlinked file open while its set commits nothing for 70 s, because large packets to the followers are
dropped, as with a wrong MTU. The holder reaches every server throughout. Another client's publish times out.

With --control, that client has the default request_timeout, so that its publish only waits.
"""
import ctypes
import errno
import os
import threading
import time

# Properties: seconds=90
from harness import IS_CONTROL, Cluster, log, make_content, publish_files, require, run_test, set_drop_rules


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    holder, publisher = cluster.connect_client("5m"), cluster.connect_client("5m" if IS_CONTROL else "10s")
    publish_files(holder, ["/scratch"])
    publish_files(publisher, ["/first"])
    file = holder.open_file("/scratch", os.O_RDWR)
    require(holder.unlink("/scratch") == 0, "shoal_unlink failed")
    time.sleep(3)

    replica_set = cluster.get_set(1)
    ports = ", ".join(str(cluster[name].port) for name in replica_set["servers"] if name != replica_set["leader"])
    set_drop_rules(f"tcp dport {{ {ports} }} meta length > 3000", hook="input")
    threading.Thread(
        target=lambda: log("shoal_publish returned", publisher.publish_file("/second", bytes(50_000))), daemon=True
    ).start()
    time.sleep(70)
    log("before:", replica_set["leader"], "after 70 s:", {key: cluster.get_set(1)[key] for key in ("leader", "health")})
    set_drop_rules()
    publish_files(holder, ["/third"])
    time.sleep(5)
    buffer = ctypes.create_string_buffer(4096)
    result = holder.library.pread(file, buffer, 4096, 0)
    if buffer.raw != make_content("/scratch", 4096):
        return f"the open unlinked file was freed: shoal_pread gives {errno.errorcode.get(-result, result)}"


run_test(check_promise)
