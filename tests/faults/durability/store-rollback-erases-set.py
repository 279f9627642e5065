"""One configuration server is down during a growth. The other two restart, each with one flipped bit in its log.
The administrator later adds servers, and replaces one. No storage server has a fault.

With --control, only one bit is flipped. With --copy, the three data directories are put back from older copies
instead.
"""
import glob
import os
import signal
import sys
import time

# Properties: seconds=50 variant=copy
from harness import (
    IS_CONTROL,
    Cluster,
    SetupError,
    count_read_results,
    flip_bit,
    log,
    publish_files,
    read_file,
    require,
    run_test,
)


def flip_bit_after(node, text):
    """Flips one bit in the first log entry that contains `text`."""
    for path in sorted(glob.glob(node.data_directory + "/segments/*")):
        if (offset := read_file(path).find(text.encode())) >= 0:
            return flip_bit(path, offset)
    raise SetupError(f"the log of {node.name} lacks {text}")


def check_promise():
    cluster = Cluster()
    uses_copies = "--copy" in sys.argv
    cluster.create_volume(3)
    client = cluster.connect_client()
    paths = [f"/directory-{index}/file" for index in range(40)]
    for path in paths:
        require(client.mkdir(os.path.dirname(path), 0o755) == 0, "mkdir failed")
    publish_files(client, paths)
    store_members = cluster.list_store_members()
    if uses_copies:
        for node in store_members:
            node.copy_data_directory()
    else:
        store_members[2].stop(signal.SIGTERM)
    first_names = cluster.start_servers(3)
    cluster.run_checked("add-servers")
    cluster.run_checked("rebalance", "wait", "--timeout", "40s")
    time.sleep(4)
    log("configuration:", cluster.run_admin("status", is_quiet=True).stdout.splitlines()[1])

    for node in store_members:
        node.stop()
    for node in store_members[: 1 if IS_CONTROL else 3 if uses_copies else 2]:
        if uses_copies:
            node.erase_disk()
            os.rename(node.data_directory + ".copy", node.data_directory)
        else:
            flip_bit_after(node, cluster[first_names[0]].address)
    for node in store_members:
        node.start()
    time.sleep(6)
    if cluster.run_admin("status", "--check").returncode != 0:
        return log("the store refuses to serve, or reports the rollback")

    later_names = cluster.start_servers(4)
    cluster.run_admin("add-servers", "--spares", 1)
    cluster.run_admin("rebalance", "wait", "--timeout", "15s", is_quiet=True)
    member_names = [name for item in cluster.get_status()["replica_sets"] for name in item["servers"]]
    for name in [name for name in later_names if name in member_names][:1]:
        cluster.run_admin("replace-server", name)
    time.sleep(6)
    cluster.run_admin("status", "--check", "--servers")
    erased_names = [name for name in first_names if "erasing the data" in cluster[name].read_log()]
    counts = count_read_results(cluster, paths)
    if erased_names or counts != {"intact": len(paths)}:
        return f"members of the first set 2 that erased their data: {erased_names}; reads give {counts}"


run_test(check_promise)
