"""Every replica of a block is damaged, and only a snapshot still needs it. `fsck --scrub` must name its project."""
# Properties: seconds=25
import os
import signal

from harness import Cluster, make_content, require, require_within, run_test


def damage_content(node, prefix):
    """Returns the number of segments that had `prefix`."""
    segment_count = 0
    for entry in os.scandir(node.data_directory + "/segments"):
        with open(entry.path, "r+b") as segment:
            if (offset := segment.read().find(prefix)) >= 0:
                segment.seek(offset)
                segment.write(b"damage")
                segment_count += 1
    return segment_count


def check_report():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("project", "create", "/genomes")
    client = cluster.connect_client()
    content = make_content("reads", 100_000)
    require(client.publish_file("/genomes/reads", content) == 0, "shoal_publish failed")
    cluster.run_checked("snapshot", "create", "/genomes", "first")
    require(client.truncate("/genomes/reads", 0) == 0, "shoal_truncate failed")
    cluster.run_checked("fsck", "--require-all-replicas")
    servers = cluster.list_nodes("server")
    for node in servers:
        node.stop(signal.SIGTERM)
    for node in servers:
        require(damage_content(node, content[:100]), f"no segment of {node.name} has the content")
        node.start()
    # The volume itself is not healthy once a background scrub has found the damage.
    require_within(lambda: (cluster.get_set(1) or {}).get("health") == "healthy", 60, "the restart of set 1")
    result = cluster.run_admin("fsck", "--scrub", "--request-timeout", "10s")
    require(result.returncode == 1, "fsck has found no damage")
    return "path: /genomes\n" not in result.stdout and f"fsck does not name the project: {result.stdout}"


run_test(check_report)
