"""One bit flips in a write of 256 KiB that the leader has cached for a lagging member, which must not store it."""
# Properties: seconds=10 timeout=170

from harness import Cluster, flip_bit_in_memory, make_content, require_within, run_test

CONTENT = make_content("/file", 256 * 1024)
PATTERN = CONTENT[100_000:100_032]


def has_stored(node, pattern):
    return any(pattern in segment for segment in node.read_segments())


def check_content():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    writer = cluster.connect_client(raises_errors=True)
    leader, lagging, _ = (cluster[name] for name in cluster.list_members())
    lagging.stop()
    writer.publish_file("/file", CONTENT)
    flip_bit_in_memory(leader.process.pid, PATTERN)
    lagging.start()
    require_within(lambda: has_stored(lagging, PATTERN[1:]), 60, f"the write on {lagging.name}")
    return not has_stored(lagging, PATTERN) and f"{lagging.name} has stored the flipped bit"


run_test(check_content)
