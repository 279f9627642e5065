"""All hosts of a set reboot before an erased member is rebuilt. Two disks are intact, so the set must serve.

With --control, the members restart without a reboot.
"""
# Properties: seconds=30
from harness import IS_CONTROL, Cluster, remove_host_marks, run_test


def check_service():
    cluster = Cluster("20s")
    cluster.create_volume(3)
    client = cluster.connect_client()
    cluster.connect_client("60s", raises_errors=True).publish_file("/before")
    members = [cluster[name] for name in cluster.list_members()]
    cluster.stop_nodes(*(node.name for node in members))
    members[0].erase_disk()
    for node in members:
        if not IS_CONTROL:
            remove_host_marks(node.data_directory)
        node.start()
    result = client.publish_file("/after")
    return result != 0 and f"all members run, but a publish gave {result=}"


run_test(check_service)
