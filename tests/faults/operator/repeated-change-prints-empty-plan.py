"""An unrelated spare is paused when `add-servers` runs. The store's probes of it exceed the timeout of the command's
first attempt, so the command prints the response to its retry.

With --control, the spare keeps running.
"""
import json
import signal

# Properties: seconds=10
from harness import IS_CONTROL, Cluster, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(4, 1)
    spare_name = next(item["name"] for item in cluster.get_status()["servers"] if item["state"] == "spare")
    names = cluster.start_servers(3)
    if not IS_CONTROL:
        cluster[spare_name].process.send_signal(signal.SIGSTOP)
    plan = json.loads(cluster.run_checked("add-servers", "--json").stdout)
    if [item["servers"] for item in plan["replica_sets"]] != [names] or plan["moved_slot_count"] == 0:
        return f"add-servers printed {plan}, expected a set of {names} and its moves"


run_test(check_promise)
