"""A name is revoked, and a stopped cluster gets all credentials anew from another authority, also one with that name.
Only one server keeps its revocations. The other servers must refuse that name. With --control, all keep them.
"""
# Properties: seconds=20
import os

from harness import IS_CONTROL, Cluster, require, run_shoal, run_test, wait_until

ROLES = dict(server="server", administrator="administrator", client="client", former="client")


def check_revocation():
    cluster = Cluster("60s")
    cluster.create_volume(3)
    cluster.run_checked("credentials", "revoke", "former", "--allow-unused")
    cluster.stop_nodes(*cluster.nodes)
    for name in ("authority", "server", "administrator", "client"):
        os.remove(f"{cluster.directory}/{name}.pem")
    run_shoal("credentials", "create-authority", cluster.directory + "/authority.pem")
    for name, role in ROLES.items():
        cluster.issue_credential(name, role, "--name", name)
    for node in cluster.nodes.values():
        if not IS_CONTROL and node.name != "c1":
            os.remove(node.data_directory + "/revocations")
        node.start()
    require(cluster.wait_until_healthy(120), "the restarted volume is not healthy")
    arguments = ["du", "shoal:/", "--config", cluster.write_credential_config("former")]

    def is_refused():
        return "former is revoked" in cluster.run_admin(*arguments, is_quiet=True).stderr

    # The servers poll each other's lists every 3 s.
    return not wait_until(is_refused, 10, 1) and "the servers do not refuse the revoked name"


run_test(check_revocation)
