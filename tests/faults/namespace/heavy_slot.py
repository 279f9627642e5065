"""Fills sets so that one slot fits no other set."""
import os

from harness import MIB, make_directory_on_set

FILE_COUNT = 32


def fill_sets(cluster, set_ids, heavy_set_id):
    """Pauses the rebalance, and writes FILE_COUNT MiB to each set. Only those of heavy_set_id share a directory."""
    client, content = cluster.connect_client(), os.urandom(MIB)
    cluster.run_checked("rebalance", "pause")
    for set_id in set_ids:
        for index in range(FILE_COUNT):
            if index == 0 or set_id != heavy_set_id:
                directory = make_directory_on_set(cluster, client, f"set{set_id}-{index}-", set_id)
            assert client.publish_file(f"{directory}/{index}") == 0
            assert client.write_file(f"{directory}/{index}", content) == 0
