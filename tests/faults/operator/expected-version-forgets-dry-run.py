"""After a dry run, the chosen spare fails and the configuration servers restart. With --control, they keep running."""
# Properties: seconds=25
import json
import time

from harness import IS_CONTROL, Cluster, require, run_test


def check_promise():
    cluster = Cluster()
    cluster.create_volume(5, 2)
    initial_names = cluster.get_set(1)["servers"]
    plan = json.loads(cluster.run_checked("replace-server", initial_names[0], "--dry-run", "--json").stdout)
    (spare_name,) = set(plan["replica_sets"][0]["servers"]) - set(initial_names)
    cluster[spare_name].stop()
    store_members = [] if IS_CONTROL else cluster.list_store_members()
    for node in store_members:
        node.stop()
    for node in store_members:
        node.start()
    time.sleep(8)
    result = cluster.run_admin("replace-server", initial_names[0], "--expected-version", plan["config_version"])
    if result.returncode == 0:
        return f"--expected-version applied the members {cluster.get_set(1)['servers']}, without {spare_name}"
    require("the plan has changed" in result.stderr, f"unexpected refusal: {result.stderr}")


run_test(check_promise)
