"""An open unlinked file survives two outages that are 9 s apart, although the new leader was once paused.

Promise: F4. docs/guarantees.md: an open unlinked file "stays usable as long as its client is never out of contact for
20 s. Outages less than 8 s apart count as one, since the client needs that long to reconnect and renew its handles."

Trigger: a leader is paused for 10 s, and becomes a follower. At any later time a mount is cut off for 16 s, and that
server is elected meanwhile. After 9 s of a working network, the mount is cut off for 17 s. With --control, the server
was never paused.
"""
# Properties: seconds=100
import os
import signal
import time

from harness import IS_CONTROL, BridgedCluster, get_call_result, log, require_timing, run_test, start_thread, write_file

FIRST_OUTAGE_SECONDS, CONTACT_SECONDS, SECOND_OUTAGE_SECONDS = 16, 9, 17


def elect_server(cluster, client, name):
    """The third member lacks the last entry, so only `name` can succeed the leader."""
    if (leader := cluster.get_leader()) == name:
        return
    (third_name,) = set(cluster.server_names) - {name, leader}
    cluster.stop_nodes(third_name)
    client.publish_file("/entry")
    cluster.stop_nodes(leader)
    cluster[third_name].start()
    client.publish_file("/entry")
    cluster[leader].start()


def check_promise():
    cluster = BridgedCluster(3)
    mount_path, client = cluster.mount_volume(), cluster.connect_client()
    write_file(mount_path + "/scratch", b"content")
    descriptor = os.open(mount_path + "/scratch", os.O_RDWR | os.O_DIRECT)
    os.unlink(mount_path + "/scratch")
    reply_times = []

    def create_repeatedly():
        for _ in range(1000):
            write_file(mount_path + "/output", b"")
            reply_times.append(time.monotonic())
            time.sleep(0.1)

    start_thread(create_repeatedly)
    time.sleep(9)
    name = cluster.get_leader()
    if not IS_CONTROL:
        cluster[name].process.send_signal(signal.SIGSTOP)
        time.sleep(10)
        cluster[name].process.send_signal(signal.SIGCONT)
    else:
        elect_server(cluster, client, min(set(cluster.server_names) - {name}))
    time.sleep(10)
    require_timing(cluster.get_leader() != name, f"{name} still leads")

    cluster.set_partition(["m0"], cluster.server_names)
    start_time = time.monotonic()
    elect_server(cluster, client, name)
    require_timing(cluster.get_leader() == name, f"{name} was not elected")
    time.sleep(max(0, start_time + FIRST_OUTAGE_SECONDS - time.monotonic()))
    cluster.set_drop_rules()
    contact_time = time.monotonic()
    time.sleep(CONTACT_SECONDS)
    cluster.set_partition(["m0"], cluster.server_names)
    reply_count = sum(reply_time > contact_time for reply_time in reply_times)
    time.sleep(SECOND_OUTAGE_SECONDS)
    cluster.set_drop_rules()
    result = get_call_result(os.pread, descriptor, 7, 0)
    log(outcome := f"{reply_count} calls returned between the outages, and a read of the open file gives {result}")
    return result != "success" and outcome


run_test(check_promise)
