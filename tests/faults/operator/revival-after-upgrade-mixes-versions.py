"""Set 2 loses two members under an earlier release, and is revived after the upgrade. Its survivor has missed
overwrites of large files, which must give EIO. An unchanged small file, and a large one of set 1, must stay readable.

With --control, the tested build writes the volume. The fixture is the output of a build of commit 69df01d7.
"""
# Properties: seconds=15
import errno
import os
import signal

from harness import MIB, Cluster, make_directory_on_set, require, require_within, run_test
from harness.fixtures import start_from_fixture

FILE_SIZE = 4 * MIB
OLD_CONTENT, NEW_CONTENT = b"o" * FILE_SIZE, b"n" * FILE_SIZE
OVERWRITTEN_PATHS = [f"/set2/{index}" for index in range(8)]
UNCHANGED_CONTENTS = {"/set1/large": OLD_CONTENT, "/set2/small": b"small"}


def create_volume_with_lost_members(cluster):
    cluster.create_volume(6)
    client = cluster.connect_client(raises_errors=True)
    for set_id in (1, 2):
        client.rename(make_directory_on_set(cluster, client, f"candidate{set_id}-", set_id), f"/set{set_id}", 0)
    for path, content in (UNCHANGED_CONTENTS | dict.fromkeys(OVERWRITTEN_PATHS, OLD_CONTENT)).items():
        client.publish_file(path, content)
    client.publish_file("/set2/last-command")
    survivor, *lost_members = (cluster[name] for name in cluster.list_members(2))
    cluster.run_checked("fsck", "--require-all-replicas")
    survivor.stop(signal.SIGTERM)
    for path in OVERWRITTEN_PATHS:
        client.write_file(path, NEW_CONTENT)
    client.disconnect()
    for node in lost_members:
        node.erase_disk()
        os.mkdir(node.data_directory)


def check_files():
    cluster = Cluster(request_timeout="60s")
    start_from_fixture(cluster, "lost-members", create_volume_with_lost_members, expects_health=False)
    arguments = ["revive-set", 2, "--accept-data-loss"]
    require_within(lambda: cluster.run_admin(*arguments, is_quiet=True).returncode == 0, 120, "the revival")
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    client = cluster.connect_client()
    results = {path: client.read_file(path, FILE_SIZE) for path in OVERWRITTEN_PATHS}
    require(NEW_CONTENT not in results.values(), "the revival has kept an overwrite")
    # If set 2 has all chunks of a file, no other set has a record of the overwrite.
    wrong_paths = [path for path, result in results.items() if result not in (-errno.EIO, OLD_CONTENT)]
    for path, content in UNCHANGED_CONTENTS.items():
        if client.read_file(path, FILE_SIZE) != content:
            wrong_paths.append(path)
    return wrong_paths and f"{wrong_paths} mix two versions, or are unchanged and unreadable"


run_test(check_files)
