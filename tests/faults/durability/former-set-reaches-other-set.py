"""A set is revived without a survivor. Its three former members return while the store and the revived set are down,
and reach the other set. A client from before the revival writes to an open file. With --control, the store runs.
"""
# Properties: seconds=90
import os
import time

from harness import IS_CONTROL, Cluster, format_set, make_directory_on_set, require, require_within, run_test
from harness import set_drop_rules


def check_promise():
    cluster = Cluster()
    cluster.create_volume(6)
    client = cluster.connect_client()
    directory = make_directory_on_set(cluster, client, "directory", 2)
    file = client.open_file(directory + "/file", os.O_RDWR | os.O_CREAT)
    cluster.stop_nodes(*(former_names := cluster.list_members(2)))
    cluster.run_checked("add-servers", "--spares", len(cluster.start_servers(3)))
    # A reply of any other server would evict the client.
    other_ports = [node.port for node in cluster.list_nodes("server") if node.name not in former_names]
    set_drop_rules(f"meta skgid {os.getgid()} tcp dport {format_set(other_ports)}")
    arguments = ["revive-set", 2, "--accept-data-loss", *(f"--lost={name}" for name in former_names)]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    require(cluster.wait_until_healthy(90), "the recovery did not end")

    cluster.stop_nodes(*cluster.list_members(2), *([] if IS_CONTROL else ["c1", "c2", "c3"]))
    for name in former_names:
        cluster[name].start()
    time.sleep(8)  # For an election and a request to the other set.
    result = min(client.library.write_range(file, b"content", 0), client.library.fsync(file))
    return result == 0 and "the former members confirmed a write"


run_test(check_promise)
