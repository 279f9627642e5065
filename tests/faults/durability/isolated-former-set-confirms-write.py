"""A set is revived without a survivor. Its three former members return with their disks while every other server is
down. They must confirm no write, because the volume would lack it. With --control, the store runs.
"""
# Properties: seconds=70
from harness import IS_CONTROL, Cluster, require, require_within, run_test


def check_write():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    former_config = cluster.write_client_config("60s")
    client = cluster.connect_client(raises_errors=True)
    client.publish_file("/before-revival")
    client.disconnect()
    cluster.stop_nodes(*(former_names := cluster.list_members()))
    cluster.run_checked("add-servers", "--spares", len(cluster.start_servers(3)))
    arguments = ["revive-set", 1, "--accept-data-loss", *(f"--lost={name}" for name in former_names)]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 120, "the revival")
    require(cluster.wait_until_healthy(120), "the recovery did not end")

    cluster.stop_nodes(*(stopped_names := [*cluster.list_members(), *([] if IS_CONTROL else ["c1", "c2", "c3"])]))
    for name in former_names:
        cluster[name].start()
    if cluster.run_admin("cp", "--config", former_config, former_config, "shoal:/after-revival").returncode != 0:
        return None
    cluster.stop_nodes(*former_names)
    for name in stopped_names:
        cluster[name].start()
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    result = cluster.connect_client().stat_path("/after-revival")[0]
    return result != 0 and f"the former members confirmed a file whose stat gives {result=}"


run_test(check_write)
