"""One bit flips in a cached log entry of the leader before a lagging member gets it. That member must not diverge."""
# Properties: seconds=10 timeout=170
import ctypes

from harness import Cluster, flip_bit_in_memory, require_within, run_test

VALUE = b"0-acknowledged-attribute-value"


def check_value():
    cluster = Cluster("30s")
    cluster.create_volume(3)
    writer = cluster.connect_client(raises_errors=True)
    leader, lagging, _ = (cluster[name] for name in cluster.list_members())
    writer.publish_file("/file")
    lagging.stop()
    writer.setxattr("/file", "user.a", VALUE, len(VALUE), 0)
    flip_bit_in_memory(leader.process.pid, VALUE)
    lagging.start()
    require_within(lambda: lagging.read_log().count("raft: rejoined") > 1, 60, f"catch-up of {lagging.name}")
    buffer = ctypes.create_string_buffer(64)
    result = cluster.connect_client().getxattr("/file", "user.a", buffer, len(buffer))
    if buffer.value != VALUE:
        return f"getxattr gave {result=} value={buffer.value}; disputed={cluster.get_set(1)['disputed']}"


run_test(check_value)
