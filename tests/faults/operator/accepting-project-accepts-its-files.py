"""Clearing a `suspect_project` mark as the manual says leaves the project's damaged files marked.

Trigger: a project's home is revived from a member that missed an overwrite of a large file, and the administrator
runs `shoal fsck --accept` on the project: first beside a mistyped path, which fails, and then with the project's
path in two spellings. A further run accepts the file.
With --control, the project keeps its mark.
"""
# Properties: seconds=50
import errno
import json
import signal

from harness import IS_CONTROL, MIB, Cluster, require, run_test

FILE_SIZE = 16 * MIB


def check_promise():
    cluster = Cluster("60s")
    cluster.create_volume(6)
    cluster.run_checked("project", "create", "/genomes")
    home_id = cluster.locate_path("/genomes")["inode"]["set_id"]
    client = cluster.connect_client()
    require(client.publish_file(path := "/genomes/reads", b"a" * FILE_SIZE) == 0, "shoal_publish failed")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(home_id))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    client.write_file(path, b"b" * FILE_SIZE)
    cluster.revive_set(home_id, survivor, lost_members)
    require(cluster.wait_until_healthy(120), "the revived set is not healthy")
    cluster.run_admin("fsck")
    client = cluster.connect_client()
    require(client.read_file(path, FILE_SIZE) == -errno.EIO, f"{path} is not marked")
    if not IS_CONTROL:
        failure = cluster.run_admin("fsck", "--accept", "/genomes", "--accept", "/mistyped")
        require(failure.returncode == 1, "the acceptance of a missing path has not failed")
        acceptance = cluster.run_checked("fsck", "--accept", "/genomes", "--accept", "/genomes/")
        notice = acceptance.stderr
    content = client.read_file(path, FILE_SIZE)
    if content != -errno.EIO:
        return f"{path} reads {content.count(b'a') // MIB} old and {content.count(b'b') // MIB} new MiB"
    if IS_CONTROL:
        return None
    kinds = {fault["kind"] for fault in json.loads(cluster.run_admin("fsck", "--json").stdout)["faults"]}
    if kinds != {"suspect_content"} or "Only the mark of project /genomes" not in notice:
        return f"the acceptance of the project printed {notice!r}, and fsck then reports {kinds}"
    if "Accepted 0 suspect files, cleared 1 marks of projects" not in acceptance.stdout:
        return f"the acceptance of the project printed {acceptance.stdout!r}"
    counts = json.loads(cluster.run_checked("fsck", "--accept", "/genomes", "--json").stdout)
    if counts != dict(accepted_count=1, cleared_project_count=0, removed_count=0):
        return f"the acceptance of the file printed {counts}"
    return cluster.run_admin("fsck").returncode != 0 and "fsck is not clean after the second acceptance"


run_test(check_promise)
