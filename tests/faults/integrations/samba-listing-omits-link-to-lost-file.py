"""A listing through Samba must have every name of the directory, or fail. Samba shows a symbolic link within the share
as its target, so a mirroring client has a copy of the content under the link's name, and deletes it if that is absent.

Trigger: set 2 is revived from a member that missed the creation of the link's target, which is in another directory.
With --exact, the client queries the target by its name, which must not be reported as absent.
With --control, that member has the target.
"""
# Properties: seconds=60 variant=exact
import os
import signal
import sys

from gateway import SMB_CLIENT_COMMAND, mount_gateway_volume, start_samba
from harness import (
    IS_CONTROL,
    Cluster,
    get_call_result,
    log,
    make_directory_on_set,
    require,
    run_command,
    run_test,
    write_file,
)


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("rebalance", "pause")
    client, writer = cluster.connect_client(), cluster.mount_volume("writer")
    share = make_directory_on_set(cluster, client, "runs", 1)
    work, results = (make_directory_on_set(cluster, client, f"{share[1:]}/{name}", 1) for name in ("work", "results"))
    staging = make_directory_on_set(cluster, client, "staging", 2)
    write_file(writer + results + "/intact", b"intact")
    *lost_members, survivor = (cluster[name] for name in cluster.list_members(2))
    if not IS_CONTROL:
        survivor.stop(signal.SIGTERM)
    write_file(writer + staging + "/output", b"output")
    os.rename(writer + staging + "/output", writer + work + "/output")
    os.symlink(f"../{os.path.basename(work)}/output", writer + results + "/published")
    cluster.run_checked("fsck")
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")

    mount = mount_gateway_volume(cluster)
    require(os.path.islink(mount + results + "/published"), "the revival has lost the link")
    log("stat on the mount:", get_call_result(os.stat, mount + results + "/published"))
    start_samba(mount + share)
    if "--exact" in sys.argv:
        output = run_command(*SMB_CLIENT_COMMAND, f"cd {os.path.basename(work)}; ls output", check=False).stdout
        return "NT_STATUS_NO_SUCH_FILE" in output and "Samba reports a name that the mount lists as absent"
    result = run_command(*SMB_CLIENT_COMMAND, f"cd {os.path.basename(results)}; ls", check=False)
    log(result.stdout, result.stderr)
    return result.returncode == 0 and "published" not in result.stdout and (
        "Samba's listing succeeded without the link to a lost file")


run_test(check_promise)
