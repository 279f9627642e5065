"""`credentials revoke` runs while a whole set is down. The set returns while the store is down.

With --control: the set runs during the command.
"""
import subprocess

# Properties: seconds=15
from harness import IS_CONTROL, SHOAL, Cluster, require, run_test


def test_revocation():
    cluster = Cluster(spin_duration="0s")
    cluster.create_volume(3)
    cluster.issue_credential("job", "client", "--name", "job")
    config = cluster.write_credential_config("job")
    if not IS_CONTROL:
        cluster.stop_nodes(*cluster.server_names)
    result = cluster.run_admin("credentials", "revoke", "job", "--allow-unused")
    require("Revoked job on" in result.stdout, "no server has the revocation")
    cluster.stop_nodes(*cluster.nodes)
    for name in cluster.server_names:
        cluster[name].start()
    usage = subprocess.run([SHOAL, "du", "--config", config, "shoal:/"], capture_output=True, text=True)
    require(usage.returncode == 0 or "job is revoked" in usage.stderr, usage.stderr)
    return result.returncode == 0 and usage.returncode == 0 and "revoke succeeded, but the set accepts the credential"


run_test(test_revocation)
