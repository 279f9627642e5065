"""Names are revoked. A rotation then renews and prunes every file, but omits `revoke-authority`.

New clients, an erased storage server and an erased store must still refuse the names, although the server credential
is then replaced, and only one server keeps its list.
With --reissued: the new authority issues the files instead of renewing them, and all servers keep their lists.
With --control: the rotation includes that command.
"""
import json
import os
import sys

# Properties: seconds=25 variant=reissued
from harness import IS_CONTROL, TEST_DIRECTORY, Cluster, require, run_test
from harness.checks import wait_until
from harness.files import write_settings

ROLES = dict(server="server", administrator="administrator", client="client", leaked="server", former="administrator")


def rewrite_credentials(cluster, *command):
    for name in ROLES:
        cluster.run_checked("credentials", *command, f"{name}.pem", "output.pem")
        os.rename(f"{TEST_DIRECTORY}/output.pem", f"{TEST_DIRECTORY}/{name}.pem")
    restart_nodes(cluster)


def reissue_credentials(cluster, names):
    for name in names:
        os.remove(f"{TEST_DIRECTORY}/{name}.pem")
        options = ("--authority", "new-authority.pem", "--role", ROLES[name], "--name", name)
        cluster.run_checked("credentials", "issue", *options, f"{name}.pem")
    restart_nodes(cluster)


def restart_nodes(cluster):
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        node.start()
    require(cluster.wait_until_healthy(), "the restarted volume is not healthy")


def is_refused(cluster, command, settings, name):
    config = write_settings(f"{TEST_DIRECTORY}/probe.toml", settings)
    result = cluster.run_admin(*command, "--config", config, is_quiet=True)
    return f"{name} is revoked" in result.stdout + result.stderr


def list_accepting_processes(cluster):
    def is_refused_by_server():
        settings = dict(servers=[cluster["s1"].address], credential="former.pem", request_timeout="3s")
        return is_refused(cluster, ["du", "shoal:/"], settings, "former")

    def is_refused_by_store():
        settings = dict(config_servers=cluster.config_addresses, credential="former.pem")
        return is_refused(cluster, ["status"], settings, "former")

    cluster["s1"].erase_disk()
    cluster["s1"].start()
    if not wait_until(is_refused_by_server, 30):
        yield "the erased server"

    # The command calls every registered address.
    cluster["s3"].erase_disk()
    cluster["s3"].settings.update(credential=f"{TEST_DIRECTORY}/leaked.pem")
    cluster["s3"].start()
    if not wait_until(lambda: "leaked is revoked" in cluster.run_checked("credentials", "list").stdout, 30):
        yield "a new client"

    cluster["s3"].stop()
    cluster.restart_store_empty()
    if not wait_until(is_refused_by_store, 30):
        yield "the erased store"


def test_rotation():
    cluster = Cluster(spin_duration="0s")
    cluster.create_volume(4, spare_count=1)
    for name, role in (("leaked", "server"), ("former", "administrator")):
        cluster.issue_credential(name, role, "--name", name)
        cluster.run_checked("credentials", "revoke", name, "--allow-unused")
    (identity,) = json.loads(cluster.run_checked("credentials", "show", "client.pem", "--json").stdout)["credentials"]
    cluster.run_checked("credentials", "create-authority", "new-authority.pem")
    if "--reissued" in sys.argv:
        reissue_credentials(cluster, ROLES)
    else:
        rewrite_credentials(cluster, "renew", "--authority", "new-authority.pem")
        if IS_CONTROL:
            cluster.run_checked("credentials", "revoke-authority", identity["authority"])
        rewrite_credentials(cluster, "prune")
        cluster.stop_nodes(*cluster.nodes)
        for name in cluster.nodes.keys() - {"c1"}:
            os.remove(cluster[name].data_directory + "/revocations")
        reissue_credentials(cluster, ["server"])
    processes = list(list_accepting_processes(cluster))
    return processes and f"a revoked credential is accepted by {processes}"


run_test(test_rotation)
