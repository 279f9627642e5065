"""One member's host reboots while a second member is cut off from its set and from the administrator's host.
That member runs, and the status lists it as alive, so `confirm-disks` must confirm nothing.
With --control, the administrator reaches it.
"""
# Properties: seconds=20
import json
import time

from harness import IS_CONTROL, Cluster, format_set, remove_host_marks, require_within, run_test, set_drop_rules


def check_promise():
    cluster = Cluster()
    cluster.create_volume(3)
    isolated, rebooted, other = (cluster[name] for name in cluster.list_members())
    peer_ports = format_set([rebooted.port, other.port])
    set_drop_rules(
        f"meta skgid {isolated.port} tcp dport {peer_ports}",
        f"meta skgid {peer_ports} tcp dport {isolated.port}" if IS_CONTROL else f"tcp dport {isolated.port}",
    )
    rebooted.stop()
    remove_host_marks()
    rebooted.start()
    time.sleep(8)
    cluster.run_admin("status")
    require_within(lambda: len(cluster.list_live_servers()) == 3, 60, "every server sends heartbeats")
    groups = json.loads(cluster.run_admin("confirm-disks", "--accept-data-loss", "--json").stdout)["groups"]
    if any(group["confirmed"] for group in groups):
        return f"all three members run and send heartbeats, but confirm-disks gave groups={groups}"


run_test(check_promise)
