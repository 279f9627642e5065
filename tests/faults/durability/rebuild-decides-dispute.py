"""A set is disputed while one member is down. That member returns, and must not decide for the damaged replica.

With --control little is written during its outage, so it catches up from the log instead of a checkpoint.
"""
# Properties: seconds=50 timeout=170
import ctypes
import os
import time

from harness import (
    IS_CONTROL,
    MIB,
    Cluster,
    flip_bit_in_record,
    log,
    require_timing,
    require_within,
    run_test,
    wait_until,
)

VALUE = b"0-acknowledged-attribute-value"


def check_promise():
    cluster = Cluster(memory="64MiB", capacity="128MiB")
    cluster.create_volume(3)
    client = cluster.connect_client(raises_errors=True)
    leader, damaged_name, absent_name = cluster.list_members()
    cluster.stop_nodes(absent_name)
    for index in range(1 if IS_CONTROL else 40):  # The retained log is limited to 1/8 of the capacity.
        client.publish_file(f"/other{index}", os.urandom(MIB))
    time.sleep(4)
    client.publish_file("/file")
    client.setxattr("/file", "user.a", VALUE, len(VALUE), 0)
    time.sleep(1)
    flip_bit_in_record(cluster[damaged_name].process.pid, client.get_inode_number("/file"), VALUE)
    cluster.run_admin("fsck", "--request-timeout", "10s", timeout=8, is_quiet=True)
    require_timing(wait_until(lambda: cluster.get_set(1)["disputed"], 10), "the set is not disputed")
    time.sleep(2)
    # A rebuild's first source is the follower.
    require_timing(cluster.get_set(1)["leader"] == leader, "the damaged member has become the leader")

    cluster[absent_name].start()

    def has_tried_to_catch_up():
        text = cluster[absent_name].read_log()
        return text.count("raft: rejoined") > 1 or "the state is disputed" in text

    def read_attribute():
        buffer = ctypes.create_string_buffer(64)
        result = cluster.connect_client().getxattr("/file", "user.a", buffer, 64)
        return buffer.value if result >= 0 else None

    require_within(has_tried_to_catch_up, 40, f"catch-up of {absent_name}")
    time.sleep(10)
    value = read_attribute()
    diverged_names = [name for name in cluster.server_names if "raft: diverged" in cluster[name].read_log()]
    log(f"intact={leader} damaged={damaged_name} out_of_service={diverged_names} {value=}")
    if leader in diverged_names or value not in (None, VALUE):
        return f"the dispute was decided for the damaged replica: {value=}"
    if value == VALUE:
        return None

    for name in (damaged_name, absent_name):
        cluster[name].erase_disk()
        cluster[name].start()
    arguments = ["revive-set", 1, "--accept-data-loss"]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 60, "the revival")
    if not cluster.wait_until_healthy() or read_attribute() != VALUE:
        return "a revival from the intact replica does not end the dispute"


run_test(check_promise)
