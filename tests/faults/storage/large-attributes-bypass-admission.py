"""The write and the read of a large extended attribute each take the leader's admission budget."""
# Properties: seconds=10
import ctypes
import os
import re
import urllib.request

from harness import Cluster, require, run_test

VALUE = os.urandom(64000)


def count_transfers(cluster):
    count = 0
    for name in cluster.server_names:
        with urllib.request.urlopen(f"http://{cluster[name].settings['metrics_address']}/metrics", timeout=10) as reply:
            metrics = reply.read().decode()
        count += int(re.search(r"^shoal_admission_transfers_total\S* (\d+)", metrics, re.MULTILINE)[1])
    return count


def check_promise():
    cluster = Cluster()
    cluster.start_store()
    for index in range(3):
        cluster.start_servers(1, metrics_address=f"127.0.0.1:{9100 + index}")
    cluster.run_checked("create-volume")
    require(cluster.wait_until_healthy(), "the new volume is not healthy")
    writer, reader = (cluster.connect_client(raises_errors=True) for _ in range(2))
    writer.publish_file("/tagged")
    counts = [count_transfers(cluster)]
    writer.setxattr("/tagged", "user.large", VALUE, len(VALUE), 0)
    counts.append(count_transfers(cluster))
    buffer = ctypes.create_string_buffer(len(VALUE))
    reader.getxattr("/tagged", "user.large", buffer, len(VALUE))
    counts.append(count_transfers(cluster))
    if buffer.raw != VALUE:
        return "the attribute has another value"
    if not counts[0] < counts[1] < counts[2]:
        return f"the admitted transfers before the write, after it and after the read were {counts=}"


run_test(check_promise)
