"""No member of the store, and then none of set 2, has started yet. `confirm-disks` must fail, and name that group."""
# Properties: seconds=20
import json

from harness import Cluster, require, run_test


def check_command():
    cluster = Cluster()
    cluster.create_volume(6)
    for group_name, names in (("store", ["c1", "c2", "c3"]), ("2", cluster.list_members(2))):
        cluster.stop_nodes(*names)
        result = cluster.run_admin("confirm-disks", "--accept-data-loss", "--json", "--only", group_name)
        errors = [group["error"] for group in json.loads(result.stdout)["groups"]]
        if result.returncode != 1 or "no member answers" not in str(errors):
            return f"{group_name=}: confirm-disks exited with {result.returncode}, {errors=}"
        for name in names:
            cluster[name].start()
        require(cluster.wait_until_healthy(), "the restarted cluster is not healthy")
    cluster.run_checked("confirm-disks")


run_test(check_command)
