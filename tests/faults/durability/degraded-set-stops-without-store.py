"""Two members of the only set restart while the third and the store stay down. A new client must read their files.

Promise: P6. With --control, the store keeps running.
"""
# Properties: seconds=25
from harness import IS_CONTROL, Cluster, count_read_results, publish_files, require, run_test

PATHS = ["/file"]


def check_files():
    cluster = Cluster("10s")
    cluster.create_volume(3)
    publish_files(cluster.connect_client("60s"), PATHS)
    cluster.stop_nodes(*(cluster.server_names if IS_CONTROL else cluster.nodes))
    for node in cluster.list_nodes("server")[:2]:
        node.start()
    require(cluster.get_leader(), "the two members have elected no leader")
    result = cluster.run_admin("cp", "--config", cluster.client_config, "shoal:/file", "copy")
    for node in [] if IS_CONTROL else cluster.list_store_members():
        node.start()
    cluster.write_client_config("60s", cluster.client_config)
    if (counts := count_read_results(cluster, PATHS)) != {"intact": len(PATHS)}:
        return f"after the return of the store, the files are {counts}"
    return result.returncode != 0 and f"shoal cp failed without the store: {result.stderr}"


run_test(check_files)
