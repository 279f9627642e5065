"""One bit of an extended attribute flips in the leader's memory. No client may read that value.

With --control it flips in a follower's memory.
"""
# Properties: seconds=5 timeout=170
import ctypes

from harness import IS_CONTROL, Cluster, flip_bit_in_memory, run_test

VALUE = b"0-acknowledged-attribute-value"


def check_value():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    writer, reader = (cluster.connect_client(raises_errors=True) for _ in range(2))
    name = cluster.list_members()[1 if IS_CONTROL else 0]
    writer.publish_file("/file")
    writer.setxattr("/file", "user.a", VALUE, len(VALUE), 0)
    flip_bit_in_memory(cluster[name].process.pid, VALUE)
    buffer = ctypes.create_string_buffer(64)
    value = ctypes.string_at(buffer, reader.getxattr("/file", "user.a", buffer, len(buffer)))
    return value != VALUE and f"getxattr gave {value}"


run_test(check_value)
