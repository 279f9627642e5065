"""A listing through Samba must fail if the gateway's mount dies during it. It must not report that no name matches.

Trigger: the mount is killed while a listing waits for set 2, which has lost two members. With --control, the members
restart instead.
"""
# Properties: seconds=30
import concurrent.futures
import time

from gateway import SMB_CLIENT_COMMAND, mount_gateway_volume, start_samba
from harness import IS_CONTROL, Cluster, make_directory_on_set, run_command, run_test


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client, mount = cluster.connect_client(), mount_gateway_volume(cluster)
    directory = make_directory_on_set(cluster, client, "share", 1)
    name = make_directory_on_set(cluster, client, directory[1:] + "/run", 2).rpartition("/")[2]
    start_samba(mount + directory)

    cluster.stop_nodes(*(stopped_names := cluster.list_members(2)[-2:]))
    time.sleep(5)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        listing = executor.submit(run_command, *SMB_CLIENT_COMMAND, f"ls {name}*", check=False)
        time.sleep(10)
        if IS_CONTROL:
            for node_name in stopped_names:
                cluster[node_name].start()
        else:
            cluster.get_mount(mount).process.kill()
    if "NT_STATUS_NO_SUCH_FILE listing" in listing.result().stdout:
        return f"Samba answered that no name matches, but the directory has {name}"


run_test(check_promise)
