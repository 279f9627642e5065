"""A revival by an earlier release left files two names and one link, and one name was removed without a repair.
The other must stay readable after the upgrade. With --control, the tested build does the revival.
The fixture is the output of a build of commit 69df01d7.
"""
# Properties: seconds=50
import time

from harness import Cluster, require, run_test
from harness.fixtures import start_from_fixture
from harness.split_names import CONTENT, split_renames

FILE_COUNT = 4


def create_revived_volume(cluster):
    cluster.create_volume(6)
    survivor, lost_members, pairs = split_renames(cluster, FILE_COUNT)
    cluster.revive_set(2, survivor, lost_members)
    require(cluster.wait_until_healthy(), "the revived set is not healthy")
    cluster.run_admin("fsck", "--accept", "/")  # The earlier release lacks this option, and marks no file.
    client = cluster.connect_client(raises_errors=True)
    for old_path, _ in pairs:
        client.unlink(old_path)
    client.rename(pairs[0][1].rpartition("/")[0], "/kept", 0)
    client.disconnect()


def check_promise():
    cluster = Cluster(request_timeout="60s")
    start_from_fixture(cluster, "unrepaired-revival", create_revived_volume)
    time.sleep(42)  # The grace period of an unlinked file is 34 s.
    client = cluster.connect_client()
    results = [client.read_file(f"/kept/f{index}") for index in range(FILE_COUNT)]
    if set(results) != {CONTENT}:
        return f"the remaining names are unreadable: {results=}"
    return cluster.run_admin("fsck").returncode != 0 and "fsck is not clean after the upgrade"


run_test(check_promise)
